package dev.tidemark.checker.rules;

import dev.tidemark.checker.evidence.Alter;
import dev.tidemark.checker.evidence.Appearance;
import dev.tidemark.checker.evidence.Causes;
import dev.tidemark.checker.evidence.Columns;
import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Schema;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The schemas topic describes every record of a lane, and ends with the source's columns. */
final class SchemaRules {
  private static final Map<String, String> KINDS_OF_TYPES =
      Map.of(
          "bigint",
          "integer",
          "integer",
          "integer",
          "smallint",
          "integer",
          "boolean",
          "boolean",
          "text",
          "text",
          "numeric",
          "text");

  private final List<Schema> schemas;

  /** Of several with one seq, the earlier ones have had no record in the table's topic. */
  private final NavigableMap<Long, Schema> bySeq = new TreeMap<>();

  private final Causes causes;
  private final Consumer<String> broken;

  SchemaRules(List<Schema> schemas, Causes causes, Consumer<String> broken) {
    schemas.forEach(schema -> bySeq.put(schema.seq(), schema));
    this.schemas = schemas;
    this.causes = causes;
    this.broken = broken;
  }

  void checkRecords(Appearance records) {
    records
        .features()
        .forEach((feature, seqs) -> {
          require(feature, seqs.first());
          require(feature, seqs.last());
          // Otherwise a column may have been dropped and added again between the two.
          if (causes.complete()) {
            bySeq.subMap(seqs.first(), seqs.last()).keySet().forEach(seq -> require(feature, seq));
          }
        });
  }

  private void require(Appearance.Feature feature, long seq) {
    Map.Entry<Long, Schema> current = bySeq.floorEntry(seq);
    if (current == null || !describes(current.getValue(), feature)) {
      broken.accept("no schema describes the " + feature + " of seq " + seq);
    }
  }

  private static boolean describes(Schema schema, Appearance.Feature feature) {
    return switch (feature) {
      case Appearance.Place place ->
          place.equals(new Appearance.Place(schema.topic(), schema.partition(), schema.format()));
      case Appearance.Value(String name, String kind) -> {
        Schema.Column column = schema.columns().get(name);
        // Debezium's format has encodings of its own for many types that the others give as text.
        yield column != null
            && (column.kind().equals(kind)
                || (schema.format().equals("debezium")
                    && column.kind().equals("text")
                    && !column.type().equals("text")));
      }
    };
  }

  /**
   * No schema goes by early's seq, so each value need only be of a kind that its column has had.
   */
  void checkEarly(Appearance early) {
    early
        .features()
        .forEach((feature, seqs) -> {
          boolean fits =
              switch (feature) {
                case Appearance.Place place -> place.format().equals("json");
                case Appearance.Value value -> {
                  List<String> kinds = kindsOf(value.column());
                  yield kinds.isEmpty() || kinds.contains(value.kind());
                }
              };
          if (!fits) {
            broken.accept("early: seq " + seqs.first() + " has the wrong " + feature);
          }
        });
  }

  private List<String> kindsOf(String name) {
    return schemas.stream()
        .flatMap(schema -> Stream.ofNullable(schema.columns().get(name)))
        .map(Schema.Column::kind)
        .toList();
  }

  /** {@code source} is null for a dropped table, and {@code asked} if the test does not say. */
  void checkLast(@Nullable Columns source, Evidence.@Nullable Output asked) {
    if (source == null) {
      return;
    }
    Map.Entry<Long, Schema> entry = bySeq.lastEntry();
    if (entry == null) {
      broken.accept("it has no schema");
      return;
    }
    Schema last = entry.getValue();
    List<String> names = List.copyOf(last.columns().keySet());
    if (!names.equals(List.copyOf(source.types().keySet()))
        || !Set.copyOf(last.key()).equals(Set.copyOf(source.key()))) {
      broken.accept(
          "its last schema has the columns "
              + names
              + " and the key "
              + last.key()
              + ", but the source has "
              + source);
    }
    last.columns()
        .forEach((name, column) -> {
          String type = source.types().getOrDefault(name, "");
          if (!KINDS_OF_TYPES.getOrDefault(type, column.kind()).equals(column.kind())) {
            broken.accept(
                "its last schema gives the " + type + " " + name + " as " + column.kind());
          }
        });
    for (Schema schema : bySeq.values()) {
      if (asked != null
          && !(asked.topic().equals(schema.topic()) && asked.format().equals(schema.format()))) {
        broken.accept("it is " + schema.format() + " in " + schema.topic() + ", and not " + asked);
      }
    }
  }

  /** Each alter record says what its schema does. {@code debezium} has only the latter. */
  void checkAlters(Map<Long, Alter> records, long reached) {
    Map<Long, Alter> untold = new TreeMap<>(records);
    for (Schema schema : schemas) {
      Alter told = schema.alter();
      if (told != null
          && !schema.format().equals("debezium")
          && !told.equals(untold.remove(schema.seq()))
          && schema.pos() <= reached) {
        broken.accept("seq " + schema.seq() + " does not alter the rows as its schema says");
      }
    }
    untold.keySet().forEach(seq -> broken.accept("no schema tells of the alter at seq " + seq));
  }
}
