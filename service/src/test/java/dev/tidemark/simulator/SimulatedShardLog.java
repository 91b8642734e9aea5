package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.output.Change;
import dev.tidemark.output.Emission;
import dev.tidemark.output.Ending;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Op;
import dev.tidemark.output.Output;
import dev.tidemark.progress.ShardProgress;
import dev.tidemark.row.Segment;
import dev.tidemark.shard.JournalLostException;
import dev.tidemark.shard.ShardLog;
import dev.tidemark.staging.StagingReader;
import dev.tidemark.table.Capture;
import dev.tidemark.table.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** One owner's hold on a simulated shard. */
final class SimulatedShardLog implements ShardLog, Output {
  private final Broker broker;
  private final Host host;
  private final Broker.Topics topics;
  private final int owner;
  private final int patienceMillis;
  private final int commitGapMillis;
  private final List<Oracle.Sent> transaction = new ArrayList<>();
  private long offset;

  SimulatedShardLog(Broker broker, Host host, int shard) {
    this.broker = broker;
    this.host = host;
    topics = broker.shards.get(shard);
    patienceMillis = broker.world.pick(List.of(0, 100, 225_000));
    commitGapMillis = broker.world.pick(List.of(0, 0, 100, 250));
    owner = broker.call(host, () -> ++topics.owner);
  }

  @Override
  public Optional<Saved> recover() {
    return broker.call(
        host,
        () ->
            Optional.ofNullable(topics.state)
                .map(state -> new Saved(Slice.of(state), Slice.of(topics.place))));
  }

  @Override
  public Optional<ShardProgress> lastReport() {
    SimulatedPipeline pipeline = new SimulatedPipeline(broker, host);
    return broker.call(host, () -> pipeline.shard(broker.shards.indexOf(topics)));
  }

  @Override
  public void scanJournal(Consumer<Slice> batches) {
    broker.travel(host);
    for (long at = topics.journal.start(); at < topics.journal.end(); at++) {
      batches.accept(Slice.of(topics.journal.get(at).orElseThrow()));
    }
  }

  @Override
  public List<LastRecord> lastRecords(List<Placement> tables) {
    return broker.call(host, () -> List.copyOf(topics.lastRecords.values()));
  }

  @Override
  public void seek(long target) {
    offset = target;
  }

  @Override
  public List<Stored> poll(int waitMillis) {
    Partition<byte[]> journal = topics.journal;
    broker.journaled.await(() -> journal.end() != Math.max(offset, 0), waitMillis);
    broker.travel(host);
    offset = offset < 0 ? journal.start() : offset;
    if (offset < journal.start() || offset > journal.end()) {
      throw new JournalLostException("offset " + offset + " is out of range");
    }
    List<Stored> batches = new ArrayList<>();
    for (int left = 1 + broker.world.random.nextInt(12);
        left > 0 && offset < journal.end();
        left--) {
      batches.add(new Stored(offset, Slice.of(journal.get(offset++).orElseThrow())));
    }
    return batches;
  }

  @Override
  public StagingReader staging() {
    return staged ->
        broker.call(
            host,
            () ->
                topics
                    .staging
                    .get(staged.offset())
                    .filter(rows -> rows.hash() == staged.hash())
                    .map(Broker.StagedRows::segments));
  }

  @Override
  public Output output() {
    return this;
  }

  @Override
  public void commit(byte[] place, byte[] state, ShardProgress progress) {
    broker.call(
        host,
        () -> {
          checkOwner();
          transaction.forEach(broker.oracle::committed);
          transaction.forEach(this::store);
          transaction.clear();
          topics.place = place;
          topics.state = state == null ? topics.state : state;
          if (progress != null) {
            topics.report = progress;
            progress.lanes().forEach(lane -> topics.lanes.put(lane.placement().table(), lane));
            broker.oracle.reported(progress);
          }
          return null;
        });
  }

  @Override
  public void commitPart(byte[] place, byte[] state) {
    broker.world.count("commit inside a transaction");
    commit(place, state, null);
  }

  @Override
  public int commitGapMillis() {
    return commitGapMillis;
  }

  @Override
  public int patienceMillis() {
    return patienceMillis;
  }

  @Override
  public void trim(long journalOffset, long stagingOffset) {
    topics.journal.trim(journalOffset);
    topics.staging.trim(stagingOffset);
  }

  @Override
  public void close() {}

  @Override
  public void change(Lane lane, Change change, Ending ending) {
    send(lane, false, emission(change), ending);
  }

  @Override
  public void early(Lane lane, Change change) {
    send(lane, true, emission(change), Ending.MORE);
  }

  @Override
  public void rows(Lane lane, long firstSeq, long pos, Segment rows, boolean repair, Ending end) {
    List<Map.Entry<Slice, Long>> entries = new ArrayList<>();
    boolean counts = lane.capture().settings().format().hasCounts();
    rows.forEach((image, count) ->
        entries.addAll(
            counts
                ? List.of(Map.entry(image, count))
                : Collections.nCopies(
                    (int) Math.abs(count), Map.entry(image, (long) Long.signum(count)))));
    Change.Origin origin = repair ? Change.Origin.REPAIR : null;
    for (int index = 0; index < entries.size(); index++) {
      Slice image = entries.get(index).getKey();
      long count = entries.get(index).getValue();
      long seq = firstSeq + index;
      Emission row =
          count > 0
              ? new Emission(seq, pos, Op.READ, count, null, image, 0, 0, origin)
              : new Emission(seq, pos, Op.DELETE, -count, image, null, 0, 0, origin);
      send(lane, false, row, index == entries.size() - 1 ? end : Ending.MORE);
    }
  }

  @Override
  public void schema(Lane lane, long seq, long pos) {}

  private void store(Oracle.Sent sent) {
    String table = sent.id().table().toString();
    topics.lastRecords.put(
        sent.early() ? "early" : table,
        new LastRecord(table, sent.early(), sent.row().seq(), sent.row().pos()));
  }

  private void send(Lane lane, boolean early, Emission row, Ending ending) {
    checkOwner();
    Capture capture = lane.capture();
    if (row.op() == Op.TRUNCATE && !capture.settings().format().hasTruncate()) {
      throw new AssertionError("a truncate in a format that has none");
    }

    Oracle.LaneId id = new Oracle.LaneId(capture.name(), lane.index());
    Oracle.Sent sent = new Oracle.Sent(id, capture.placement().lanes(), early, row, ending);
    broker.oracle.sent(sent);
    transaction.add(sent);
  }

  @Override
  public void checkOwner() {
    if (topics.owner != owner) {
      broker.world.count("fenced");
      throw new Broker.Unreachable("fenced");
    }
  }

  private static Emission emission(Change change) {
    Op op =
        change.before() == null
            ? (change.after() == null ? Op.TRUNCATE : Op.INSERT)
            : (change.after() == null ? Op.DELETE : Op.UPDATE);
    return new Emission(
        change.seq(),
        change.pos(),
        op,
        1,
        change.before(),
        change.after(),
        change.txid(),
        change.commitMicros(),
        change.origin());
  }
}
