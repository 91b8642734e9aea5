package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.staging.StagingCodec;
import dev.tidemark.copy.staging.StagingWriter;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.KeyedTopic;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.output.Lane;
import dev.tidemark.output.OutputReader;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.TopicReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The rest of the simulated Kafka, as one host reaches it. */
record SimulatedPipeline(Broker broker, Host host)
    implements Catalog, StagingWriter, ProgressView, OutputReader {

  @Override
  public Optional<Binding> binding() {
    return broker.call(
        host,
        () -> {
          Optional<Binding> bound = Optional.ofNullable(broker.bound());
          host.shards = bound.map(now -> now.history().shards()).orElse(null);
          return bound;
        });
  }

  @Override
  public long reach() {
    return broker.call(host, broker::reach);
  }

  @Override
  public void expect(long reach) {
    broker.call(
        host,
        () -> {
          if (broker.reach() < reach) {
            broker.world.count("catalog gone back");
            broker.catalogLost = true;
            broker.oracle.excuses.stops.loseCatalog();
          }
          return broker.bound();
        });
  }

  @Override
  public Binding bind(Binding binding) {
    return broker.call(host, () -> broker.bind(host, binding));
  }

  @Override
  public Binding bind(Binding last, Binding next, List<TableRecord> records) {
    return broker.call(
        host,
        () -> {
          if (last.equals(broker.bound())) {
            broker.bind(host, next);
            records.forEach(broker.tables::write);
          }
          return broker.binding;
        });
  }

  @Override
  public Set<KeyedTopic> keyedTopics() {
    return broker.tables.keyedTopics();
  }

  @Override
  public Map<TableName, TableRecord> tables() {
    return broker.call(host, broker.tables::all);
  }

  @Override
  public Map<TableName, TableRecord> write(List<TableRecord> records) {
    return broker.call(
        host,
        () -> {
          records.forEach(broker.tables::write);
          return broker.tables.all();
        });
  }

  @Override
  public List<ShardProgress> endings() {
    return List.copyOf(broker.judge.endings());
  }

  @Override
  public List<GateHistory> gates() {
    return broker.call(host, broker.gates::gates);
  }

  @Override
  public boolean reviseGates(List<GateHistory> records) {
    return broker.call(
        host,
        () -> {
          boolean stand =
              broker.gates.reviseGates(
                  records, broker.binding == null ? 0 : broker.binding.epoch());
          broker.gateWrites++;
          broker.world.trace(List.of("gates", stand, records));

          records.forEach(broker.oracle.excuses::gated);
          return stand;
        });
  }

  @Override
  public List<Staged> stage(Placement placement, List<List<Segment>> lanes) {
    List<Staged> staged = new ArrayList<>();
    for (int lane = 0; lane < lanes.size(); lane++) {
      long salt = ++broker.stagings;
      long hash = StagingCodec.hash(Slice.of(StagingCodec.encode(lanes.get(lane), salt)));
      List<Segment> rows = List.copyOf(lanes.get(lane));
      SimulatedStaging staging = topics(placement.shards().get(lane)).staging;
      staged.add(
          rows.isEmpty() ? Staged.NOTHING : broker.call(host, () -> staging.append(hash, rows)));
    }
    return staged;
  }

  @Override
  public Optional<ShardProgress> shard(int shard) {
    List<LaneProgress> lanes = List.copyOf(topics(shard).lanes.values());
    return Optional.ofNullable(topics(shard).report)
        .map(last ->
            new ShardProgress(
                shard,
                last.epoch(),
                last.pos(),
                last.commitMicros(),
                last.changes(),
                true,
                lanes,
                last.paused(),
                topics(shard).pausedTables,
                null,
                last.gap(),
                topics(shard).reportedShards));
  }

  @Override
  public long pos(int shard) {
    return topics(shard).report == null ? 0 : topics(shard).report.pos();
  }

  @Override
  public List<LaneProgress> lanes(Placement placement) {
    return IntStream.range(0, placement.lanes())
        .mapToObj(lane -> topics(placement.shards().get(lane)).lanes.get(placement.slot(lane)))
        .filter(Objects::nonNull)
        .toList();
  }

  @Override
  public long read(Lane lane, long firstSeq, long lastSeq, long lastPos, Consumer<OutputRow> sink) {
    SnapshotOracle.checkReadBack(broker.world);
    Oracle.LaneId id = new Oracle.LaneId(lane.capture().name(), lane.index());
    List<Oracle.Sent> all = broker.call(host, () -> List.copyOf(broker.judge.records(id)));
    long seq = firstSeq - 1;
    for (Oracle.Sent sent : all.subList(broker.expiredRecords.getOrDefault(id, 0), all.size())) {
      if (sent.row().seq() == seq + 1 && seq < lastSeq && sent.row().pos() <= lastPos) {
        sink.accept(broker.readBack(sent));
        seq++;
      }
    }
    return seq;
  }

  @Override
  public void readSchemas(Placement table, int lane, Consumer<Slice> visitor) {
    broker
        .call(host, () -> List.copyOf(topics(table.shards().get(lane)).schemas.records))
        .forEach(visitor);
  }

  /** The simulated records are not encoded, so only a lane that has none can be scanned. */
  @Override
  public void scan(Lane lane, Consumer<TopicReader.Stored> sink) {
    Oracle.LaneId id = new Oracle.LaneId(lane.capture().name(), lane.index());
    if (!broker.call(host, () -> broker.judge.records(id).isEmpty())) {
      OutputReader.super.scan(lane, sink);
    }
  }

  private Broker.Topics topics(int shard) {
    return broker.shards.get(shard);
  }
}
