package dev.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.core.json.JsonFactory;

/**
 * An object whose members are longs, booleans, strings, lists and maps. Nulls are left out. Errors
 * name {@code what} was being read and have no cause, as the parser's own would quote a row.
 */
record Json(Map<String, Object> members, String what) {
  /** Version 2 brought the origins that say why a lane is emptied. Its members are the same. */
  private static final int LATEST_VERSION = 2;

  /** Kafka has limited the size already, and a cell may fill a whole record. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
          .build();

  static Json parse(byte[] bytes, String what) {
    try (JsonParser in = FACTORY.createParser(ObjectReadContext.empty(), bytes)) {
      if (in.nextToken() != JsonToken.START_OBJECT) {
        throw damaged(what);
      }
      return new Json(readObject(in), what);
    } catch (JacksonException e) {
      throw damaged(what);
    }
  }

  /** The string that lies there with its quotes, or null if it is damaged. */
  static @Nullable String string(byte[] bytes, int from, int to) {
    try (JsonParser in = FACTORY.createParser(ObjectReadContext.empty(), bytes, from, to - from)) {
      return in.nextStringValue();
    } catch (JacksonException e) {
      return null;
    }
  }

  static String quote(String text) {
    StringBuilder quoted = new StringBuilder("\"");
    JsonStringEncoder.getInstance().quoteAsString(text, quoted);
    return quoted.append('"').toString();
  }

  static Json versioned(byte[] bytes, String what) {
    Json json = parse(bytes, what);
    long version = json.number("version");
    if (version < 1 || version > LATEST_VERSION) {
      throw new SubscriptionException(what + " has version " + version + "; upgrade the client");
    }
    return json;
  }

  static SubscriptionException damaged(String what) {
    return new SubscriptionException(
        what + " is damaged, or not in a format that this client knows");
  }

  void require(boolean condition) {
    if (!condition) {
      throw damaged(what);
    }
  }

  boolean has(String name) {
    return members.containsKey(name);
  }

  long number(String name) {
    return cast(members.get(name), Long.class);
  }

  String text(String name) {
    return cast(members.get(name), String.class);
  }

  boolean flag(String name) {
    return has(name) && cast(members.get(name), Boolean.class);
  }

  <E extends Enum<E>> E label(String name, Class<E> type) {
    try {
      return Enum.valueOf(type, text(name).toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException e) {
      throw damaged(what);
    }
  }

  Json object(String name) {
    return wrap(members.get(name));
  }

  /** An object that the member holds as text. */
  Json parsed(String name) {
    return parse(text(name).getBytes(UTF_8), what);
  }

  List<Json> objects(String name) {
    return list(name, Object.class).stream().map(this::wrap).toList();
  }

  <T> List<T> list(String name, Class<T> type) {
    List<?> items = cast(members.get(name), List.class);
    return items.stream().map(item -> cast(item, type)).toList();
  }

  @SuppressWarnings("unchecked")
  private Json wrap(@Nullable Object value) {
    return new Json(cast(value, Map.class), what);
  }

  private <T> T cast(@Nullable Object value, Class<T> type) {
    require(type.isInstance(value));
    return type.cast(requireNonNull(value));
  }

  private static Map<String, Object> readObject(JsonParser in) {
    Map<String, Object> members = new LinkedHashMap<>();
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      if (in.nextToken() != JsonToken.VALUE_NULL) {
        members.put(name, read(in));
      }
    }
    return Collections.unmodifiableMap(members);
  }

  private static List<Object> readList(JsonParser in) {
    List<Object> items = new ArrayList<>();
    while (in.nextToken() != JsonToken.END_ARRAY) {
      items.add(read(in));
    }
    return items;
  }

  private static Object read(JsonParser in) {
    return switch (in.currentToken()) {
      case START_OBJECT -> readObject(in);
      case START_ARRAY -> readList(in);
      case VALUE_NUMBER_INT -> in.getLongValue();
      case VALUE_TRUE, VALUE_FALSE -> in.getBooleanValue();
      default -> in.getString();
    };
  }
}
