package dev.tidemark.simulator;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.merge.delivery.Attempt;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.KeyedTopic;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.gate.GateHistories;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Copies of the simulated Kafka's disk. Each is what puts it back, and is good for one use. */
final class Backups {
  private Backups() {}

  static Runnable of(Broker broker) {
    Catalog.Binding binding = broker.binding;
    boolean catalogLost = broker.catalogLost;
    long describedSeq = broker.describedSeq;
    Map<TableName, TableRecord> tables = broker.tables.all();
    Set<KeyedTopic> keyedTopics = broker.tables.keyedTopics();
    GateHistories gates = new GateHistories();
    broker.gates.gates().forEach(gates::restore);
    long gateWrites = broker.gateWrites;
    List<Runnable> steps = new ArrayList<>();
    steps.add(broker.oracle.backUp());
    steps.add(broker.keyOracle.backUp());
    steps.add(of(broker.expiredRecords, count -> count));
    broker.shards.forEach(shard -> steps.add(of(shard)));
    int shards = broker.shards.size();
    int committed = broker.committed.size();
    return () -> {
      broker.binding = binding;
      broker.gates = gates;
      broker.gateWrites = gateWrites;
      broker.isRestored = true;
      broker.committed.subList(committed, broker.committed.size()).clear();
      broker.catalogLost = catalogLost;
      broker.describedSeq = describedSeq;
      broker.tables.restore(tables.values(), keyedTopics);
      broker.shards.stream().skip(shards).forEach(Broker.Topics::empty);
      steps.forEach(Runnable::run);
    };
  }

  static <K, V> Runnable of(Map<K, V> map, UnaryOperator<V> copy) {
    Map<K, V> saved = new LinkedHashMap<>();
    map.forEach((key, value) -> saved.put(key, copy.apply(value)));
    return () -> {
      map.clear();
      map.putAll(saved);
    };
  }

  static Runnable of(Broker.Topics shard) {
    ShardProgress report = shard.report;
    var pausedTables = shard.pausedTables;
    byte[] state = shard.state;
    byte[] wholeState = shard.wholeState;
    byte[] place = shard.place;
    byte[] offsets = shard.offsets;
    List<Attempt> attempts = List.copyOf(shard.tears.attempts);
    List<Runnable> steps = new ArrayList<>();
    steps.add(shard.staging.backUp());
    List.of(shard.journal, shard.runs, shard.windows)
        .forEach(partition -> steps.add(partition.backUp()));
    shard.output.values().forEach(partition -> steps.add(partition.backUp()));
    steps.add(of(shard.output, partition -> partition));
    steps.add(of(shard.lanes, lane -> lane));

    return () -> {
      shard.report = report;
      shard.pausedTables = pausedTables;
      shard.state = state;
      shard.wholeState = wholeState;
      shard.place = place;
      shard.offsets = offsets;
      shard.tears.attempts.clear();
      shard.tears.attempts.addAll(attempts);
      shard.owner++;
      shard.output.values().forEach(partition -> partition.log.trim(partition.log.end()));
      steps.forEach(Runnable::run);
    };
  }
}
