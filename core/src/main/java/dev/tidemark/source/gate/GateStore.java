package dev.tidemark.source.gate;

import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The catalog, as gates need it. Every call sees all that was stored before it began. */
public interface GateStore {
  List<GateHistory> gates();

  /** Each record stands if it directly follows its relation's last. Returns whether all do. */
  boolean reviseGates(List<GateHistory> records);

  /** By relation, the names under which its rows have a way into the journal. */
  Map<Long, Set<TableName>> routedNames();
}
