package dev.tidemark.source.postgres;

import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.gate.GateHistories;
import dev.tidemark.source.gate.GateStore;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** What a source needs of a catalog. */
final class TestGates implements GateStore {
  final Map<Long, Set<TableName>> routes = new ConcurrentHashMap<>();
  private final GateHistories stored = new GateHistories();

  @Override
  public List<GateHistory> gates() {
    return stored.gates();
  }

  @Override
  public boolean reviseGates(List<GateHistory> records) {
    return stored.reviseGates(records);
  }

  @Override
  public Map<Long, Set<TableName>> routedNames() {
    return Map.copyOf(routes);
  }
}
