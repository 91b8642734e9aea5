package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.staging.StagingReader;
import dev.tidemark.follow.journal.Journaled;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Findings;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.delivery.Takeover;
import dev.tidemark.merge.delivery.Track;
import dev.tidemark.merge.shard.JournalLostException;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.merge.window.WindowStore;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.Change;
import dev.tidemark.output.CopiedRows;
import dev.tidemark.output.EventsGap;
import dev.tidemark.output.Lane;
import dev.tidemark.output.MutedOutput;
import dev.tidemark.output.Op;
import dev.tidemark.output.Output;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.Recorder;
import dev.tidemark.output.SchemaJson;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** One owner's hold on a simulated shard. */
final class SimulatedShardLog extends MutedOutput implements ShardLog {
  private final Broker broker;
  private final Host host;
  private final Broker.Topics topics;
  private final int shard;
  private final SimulatedProducer producer;
  private final SimulatedSender sender;
  private final int patienceMillis;
  private final int commitGapMillis;
  private final WindowStore windowStore;
  private final List<Runnable> afterCommit = new ArrayList<>();
  private Offsets savedOffsets;
  private long offset;

  SimulatedShardLog(Broker broker, Host host, int shard) {
    this.broker = broker;
    this.host = host;
    this.shard = shard;
    topics = broker.shards.get(shard);
    patienceMillis = broker.world.pick(List.of(0, 100, 225_000));
    commitGapMillis = broker.world.pick(List.of(0, 0, 100, 250));
    long stepBytes = broker.world.pick(List.of(1L, 1L, 500L, Long.MAX_VALUE));
    windowStore = new SimulatedWindowStore(broker, host, topics.windows, stepBytes);
    producer = new SimulatedProducer(broker, host, shard);
    sender = new SimulatedSender(broker, host, shard, producer);
  }

  @Override
  public void finishCommit() {
    sender.finishCommit();
  }

  @Override
  public Optional<Saved> recover() {
    finishCommit();
    return broker.call(
        host,
        () -> {
          if (topics.state != null && topics.offsets != null) {
            savedOffsets = Offsets.decode(Slice.of(topics.offsets));
          }
          return Optional.ofNullable(topics.state)
              .map(state -> new Saved(Slice.of(state), Slice.of(topics.place)));
        });
  }

  @Override
  public Findings takeOver(List<Placement> started) {
    producer.started = started;
    return new Takeover(producer, sender.delivery()).run(savedOffsets);
  }

  @Override
  public Optional<ShardProgress> lastReport() {
    SimulatedPipeline pipeline = new SimulatedPipeline(broker, host);
    return broker.call(host, () -> pipeline.shard(broker.shards.indexOf(topics)));
  }

  @Override
  public void seek(long target) {
    offset = target;
  }

  @Override
  public List<Journaled> poll(int waitMillis) {
    sender.check();
    Partition<byte[]> journal = topics.journal;
    broker.journaled.await(() -> journal.end() != Math.max(offset, 0), waitMillis);
    broker.travel(host);
    offset = offset < 0 ? journal.start() : offset;
    if (offset < journal.start() || offset > journal.end()) {
      throw new JournalLostException("offset " + offset + " is out of range");
    }
    List<Journaled> batches = new ArrayList<>();
    for (int left = 1 + broker.world.random.nextInt(12);
        left > 0 && offset < journal.end();
        left--) {
      batches.add(new Journaled(offset, Slice.of(journal.get(offset++).orElseThrow())));
    }
    return batches;
  }

  @Override
  public StagingReader staging() {
    return staged -> broker.call(host, () -> topics.staging.fetch(staged));
  }

  @Override
  public WindowStore windowStore() {
    return windowStore;
  }

  @Override
  public Output output() {
    return this;
  }

  @Override
  public boolean takesPartialStates(int wholeBytes) {
    return true;
  }

  @Override
  public void commit(byte[] place, byte[] state, ShardProgress progress) {
    commit(place, state, progress, false);
  }

  private void commit(byte[] place, byte[] state, ShardProgress progress, boolean part) {
    sender.check();
    List<Runnable> actions = List.copyOf(afterCommit);
    afterCommit.clear();
    sender.commit(
        new SimulatedSender.Commit(
            place, state, progress, part, () -> actions.forEach(Runnable::run)));
  }

  @Override
  public Set<String> parkedTables() {
    return sender.delivery().parkedTables();
  }

  @Override
  public void discard(Placement table, int lane) {
    Destination to =
        table.topic().endsWith(".events")
            ? Broker.events(table)
            : broker.destination(table.table(), false, shard);
    sender.discard(new Track(to, table.table().toString()));
  }

  @Override
  public void afterNextCommit(Runnable action) {
    afterCommit.add(action);
  }

  @Override
  public void commitPart(byte[] place) {
    broker.world.count("commit inside a transaction");
    commit(place, null, null, true);
  }

  @Override
  public int commitGapMillis() {
    return commitGapMillis;
  }

  @Override
  public int patienceMillis() {
    // With none, a large transaction costs a commit for each row, and outlasts the time to heal.
    return broker.world.stormy ? patienceMillis : Math.max(100, patienceMillis);
  }

  @Override
  public void trim(long journalOffset, Map<Integer, Long> stagingOffsets) {
    afterNextCommit(() -> {
      topics.journal.trim(journalOffset);
      topics.staging.trim(stagingOffsets);
    });
  }

  @Override
  public void close() {
    sender.close();
  }

  @Override
  public void change(Lane lane, Change change, RecordFlags ending) {
    send(lane, false, emission(change), ending, change.number());
  }

  @Override
  public void early(Lane lane, Change change) {
    send(lane, true, emission(change), RecordFlags.MORE, change.number());
  }

  @Override
  public void event(Lane lane, Change change, RecordFlags ending) {
    sendEvent(lane, emission(change), null, ending);
  }

  @Override
  public void gap(Lane lane, EventsGap gap, RecordFlags ending) {
    sendEvent(
        lane,
        new OutputRow(gap.seq(), gap.pos(), Op.ALTER, 0, null, null, 0, 0, null),
        gap,
        ending);
  }

  private void sendEvent(Lane lane, OutputRow row, EventsGap gap, RecordFlags ending) {
    Capture capture = lane.capture();
    Oracle.LaneId id = new Oracle.LaneId(capture.name(), lane.index());
    Oracle.Event event = new Oracle.Event(Math.max(1, lane.epoch()), gap);
    sender.write(new Oracle.Sent(id, capture.placement(), true, row, ending, 0, event));
  }

  @Override
  public void rows(Lane lane, CopiedRows copied, RecordFlags end) {
    List<Map.Entry<Slice, Long>> entries = new ArrayList<>();
    boolean counts = lane.capture().settings().format().hasCounts();
    copied
        .rows()
        .forEach((image, count) ->
            entries.addAll(
                counts
                    ? List.of(Map.entry(image, count))
                    : Collections.nCopies(
                        (int) Math.abs(count), Map.entry(image, (long) Long.signum(count)))));
    Change.Origin origin = copied.origin();
    for (int index = 0; index < entries.size(); index++) {
      Slice image = entries.get(index).getKey();
      long count = entries.get(index).getValue();
      long seq = copied.firstSeq() + index;
      OutputRow row =
          count > 0
              ? new OutputRow(
                  seq, copied.pos(), Op.READ, count, null, image, 0, copied.commitMicros(), origin)
              : new OutputRow(
                  seq,
                  copied.pos(),
                  Op.DELETE,
                  -count,
                  image,
                  null,
                  0,
                  copied.commitMicros(),
                  origin);
      send(lane, false, row, index == entries.size() - 1 ? end : RecordFlags.MORE, copied.number());
    }
  }

  @Override
  public void schema(Lane lane, long seq, long pos) {
    Capture capture = lane.capture();
    broker
        .oracle
        .laneFunctions()
        .named(lane.earlyShape() == null ? capture : capture.with(lane.earlyShape(), List.of()));
    // Output follows from the journal, so it does no harm to show this before its commit. But one
    // that has been fenced may be in a former epoch.
    if (producer
        .isOwner()) { // Output follows from the journal, so it does no harm to show this before its
      // commit.
      Recorder recorder = new Recorder(capture);
      SchemaJson.write(lane, seq, pos, recorder);
      topics.schemas.add(this, recorder.records.getFirst().value());
      broker
          .oracle
          .alterations(new Oracle.LaneId(capture.name(), lane.index()))
          .add(this, lane, seq, pos);
    }
    afterNextCommit(() -> broker.describedSeq = Math.max(broker.describedSeq, seq));
    if (lane.lastReport() != null) {
      sender.writeLastReport(lane.lastReport());
    }
  }

  private void send(Lane lane, boolean early, OutputRow row, RecordFlags ending, long number) {
    Capture capture = lane.capture();
    broker.oracle.laneFunctions().named(capture);
    if (!early && row.op() == Op.TRUNCATE && !capture.takesTruncate()) {
      throw new AssertionError("a truncate in a topic that takes none");
    }

    Oracle.LaneId id = new Oracle.LaneId(capture.name(), lane.index());
    Oracle.Sent sent = new Oracle.Sent(id, capture.placement(), early, row, ending, number);
    if (capture.shape().key().isEmpty()) {
      broker.oracle.keyless.add(capture.name());
    }
    broker.captures.put(sent, capture);
    sender.write(sent);
  }

  @Override
  public void checkOwner() {
    producer.checkOwner();
  }

  private static OutputRow emission(Change change) {
    if (change.alteration() != null) {
      return new OutputRow(
          change.seq(), change.pos(), Op.ALTER, 0, null, null, 0, 0, null, change.alteration());
    }
    Op op =
        change.before() == null
            ? (change.after() == null ? Op.TRUNCATE : Op.INSERT)
            : (change.after() == null ? Op.DELETE : Op.UPDATE);
    return new OutputRow(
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
