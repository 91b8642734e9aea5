package dev.tidemark.mirror;

import dev.tidemark.client.Alteration;
import dev.tidemark.client.Change;
import dev.tidemark.client.Schema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * A table whose lanes get random rows, truncates and alters. A lane may hear of an alter long after
 * the others, as a failed one does.
 */
final class RandomTable {
  private static final List<String> NAMES = List.of("a", "b", "c", "d");
  private static final List<String> VALUES = List.of("1", "2", "", "x\ty\\N\"{,}'", "NULL");

  private record Version(Schema schema, Alteration alteration) {}

  private final Random random;
  private final FedMirror mirror;
  private final List<Version> versions = new ArrayList<>();
  private final List<List<Map<String, Object>>> rows = new ArrayList<>();
  private final int[] heard;
  private int lastId = 2;
  private long lastKey;

  RandomTable(Random random, FedMirror mirror, String name) {
    this.random = random;
    this.mirror = mirror;
    heard = new int[1 + random.nextInt(3)];
    boolean keyed = random.nextBoolean();
    List<String> key = keyed ? List.of("k") : List.of();
    versions.add(
        new Version(FedMirror.schema(name, heard.length, key, "1 k bigint", "2 a text"), null));
    for (int lane = 0; lane < heard.length; lane++) {
      rows.add(new ArrayList<>());
    }
  }

  Schema schema() {
    return versions.getLast().schema;
  }

  void step() {
    int lane = random.nextInt(heard.length);
    List<Map<String, Object>> own = rows.get(lane);
    Schema schema = versions.get(heard[lane]).schema;
    int draw = random.nextInt(40);
    if (draw == 0) {
      // Enough for a first load to get a table of its own.
      for (int count = 0; count < 600; count++) {
        own.add(newRow(schema));
        mirror.row(schema, lane, 1, own.getLast());
      }
    } else if (draw < 20) {
      Map<String, Object> row = newRow(schema);
      int copies = schema.key().isEmpty() ? 1 + random.nextInt(3) : 1;
      mirror.row(schema, lane, copies, row);
      own.addAll(Collections.nCopies(copies, row));
    } else if (draw < 32 && !own.isEmpty()) {
      Map<String, Object> row = own.remove(random.nextInt(own.size()));
      mirror.row(schema, lane, -1, row);
      if (random.nextBoolean()) {
        Map<String, Object> next = newRow(schema);
        next.put("k", row.get("k"));
        mirror.row(schema, lane, 1, next);
        own.add(next);
      }
    } else if (draw == 32) {
      mirror.truncate(schema, lane, Change.Origin.RECOPY);
      own.clear();
      heard[lane] = versions.size() - 1;
    } else if (draw == 33 || draw == 34) {
      migrate();
    } else if (heard[lane] < versions.size() - 1) {
      hear(lane);
    }
  }

  /** Has every lane hear of every alter, as it has at an exact cut. */
  void catchUp() {
    for (int lane = 0; lane < heard.length; lane++) {
      while (heard[lane] < versions.size() - 1) {
        hear(lane);
      }
    }
  }

  /** A query that gives the rows in the form of {@link #expected}. */
  String query() {
    List<String> names = schema().columns().stream().map(Schema.Column::name).toList();
    return "SELECT concat_ws('|', %s) COLLATE \"C\" FROM %s ORDER BY 1"
        .formatted(
            String.join(", ", names.stream().map("coalesce(%s::text, '-')"::formatted).toList()),
            schema().tableName());
  }

  List<String> expected() {
    List<String> names = schema().columns().stream().map(Schema.Column::name).toList();
    return rows.stream()
        .flatMap(List::stream)
        .map(row ->
            String.join(
                "|", names.stream().map(name -> row.getOrDefault(name, "-").toString()).toList()))
        .sorted()
        .toList();
  }

  private Map<String, Object> newRow(Schema schema) {
    Map<String, Object> row = new HashMap<>();
    for (Schema.Column column : schema.columns()) {
      if (random.nextInt(4) > 0) {
        row.put(column.name(), pick(VALUES));
      }
    }
    row.put("k", schema.key().isEmpty() ? random.nextLong(2) : ++lastKey);
    return row;
  }

  private void hear(int lane) {
    Version next = versions.get(++heard[lane]);
    if (next.alteration != null) {
      mirror.alter(next.schema, lane, next.alteration);
      rows.get(lane).replaceAll(next.alteration::apply);
    }
  }

  /** Drops some columns, deals the names out anew, and adds one, perhaps with a default. */
  private void migrate() {
    Schema old = schema();
    List<String> free = new ArrayList<>(NAMES);
    List<Schema.Column> columns = new ArrayList<>(List.of(old.columns().getFirst()));
    List<String> drop = new ArrayList<>();
    Map<String, String> rename = new HashMap<>();
    Map<String, Object> add = new HashMap<>();
    boolean renames = random.nextBoolean();
    for (Schema.Column column : old.columns().subList(1, old.columns().size())) {
      String name = renames ? pick(free) : column.name();
      if (random.nextInt(4) == 0) {
        drop.add(column.name());
      } else {
        free.remove(name);
        columns.add(new Schema.Column(name, column.type(), true, column.id()));
        rename.put(column.name(), name);
      }
    }
    rename.entrySet().removeIf(names -> names.getKey().equals(names.getValue()));
    if (!free.isEmpty() && random.nextInt(4) > 0) {
      columns.add(new Schema.Column(pick(free), "text", true, ++lastId));
      if (random.nextBoolean()) {
        add.put(columns.getLast().name(), pick(VALUES));
      }
    }
    Schema next =
        new Schema(
            old.table(),
            old.schemaName(),
            old.tableName(),
            0,
            columns,
            old.key(),
            old.lanes(),
            old.identity());
    boolean changesRows = !(drop.isEmpty() && rename.isEmpty() && add.isEmpty());
    versions.add(new Version(next, changesRows ? new Alteration(drop, rename, add) : null));
  }

  private String pick(List<String> among) {
    return among.get(random.nextInt(among.size()));
  }
}
