package dev.tidemark.source.postgres.log;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.postgres.catalog.Definition;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** Parses messages' JSON. A null that its type does not allow must never get into the journal. */
final class Payloads {
  /** Looking them up takes several times as long as parsing a message. */
  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Arrays.stream(type.getRecordComponents()).map(Field::of).toList();
        }
      };

  private record Field(Method accessor, boolean nullable) {
    static Field of(RecordComponent field) {
      Method accessor = field.getAccessor();
      accessor.setAccessible(true);
      return new Field(accessor, field.getAnnotatedType().isAnnotationPresent(Nullable.class));
    }
  }

  private record Named(SortedMap<Long, TableName> tables) {}

  private Payloads() {}

  static <T> T parse(Slice json, Class<T> type) {
    T value = Definition.JSON.readValue(json.array(), json.offset(), json.length(), type);
    if (!isWhole(value)) {
      throw new ImpasseException("a signed message lacks a field");
    }
    return value;
  }

  static List<Long> ids(Slice json) {
    return List.of(parse(json, Long[].class));
  }

  static SortedMap<Long, TableName> names(Slice json) {
    return parse(json, Named.class).tables();
  }

  private static boolean isWhole(@Nullable Object value) {
    return switch (value) {
      case null -> false;
      case Object[] items -> isWhole(Arrays.asList(items));
      case Map<?, ?> map -> isWhole(map.values());
      case Collection<?> items -> items.stream().allMatch(Payloads::isWhole);
      case Record whole -> FIELDS.get(whole.getClass()).stream().allMatch(one -> has(whole, one));
      default -> true;
    };
  }

  private static boolean has(Record whole, Field field) {
    try {
      Object value = field.accessor().invoke(whole);
      return isWhole(value) || (value == null && field.nullable());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
