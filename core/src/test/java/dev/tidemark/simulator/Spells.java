package dev.tidemark.simulator;

import dev.tidemark.model.table.TableName;
import java.util.HashMap;
import java.util.Map;

/** For each table, how far in the log an excuse reaches: up to where it was next live. */
final class Spells {
  private final Map<TableName, Long> openMicros = new HashMap<>();
  private final Map<TableName, Long> endPos = new HashMap<>();
  private final Database database;

  Spells(Database database) {
    this.database = database;
  }

  void begin(TableName table) {
    openMicros.put(table, database.micros());
  }

  /** All its lanes are live at a commit of this time. */
  void settled(TableName table, long micros) {
    if (micros > openMicros.getOrDefault(table, Long.MAX_VALUE)) {
      openMicros.remove(table);
      endPos.put(table, database.pos);
    }
  }

  boolean covers(TableName table, long pos) {
    return openMicros.containsKey(table) || pos <= endPos.getOrDefault(table, -1L);
  }
}
