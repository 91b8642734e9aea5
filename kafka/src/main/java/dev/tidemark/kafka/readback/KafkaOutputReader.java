package dev.tidemark.kafka.readback;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Lane;
import dev.tidemark.output.OutputReader;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.TopicReader;
import dev.tidemark.output.encoding.FormerShapes;
import dev.tidemark.output.encoding.LaneReplay;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a lane's output back from its topic. */
public final class KafkaOutputReader implements OutputReader {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaOutputReader.class);

  /** How far a step of a search looks for the lane's next record, among those of others. */
  private static final long NEAR_RECORDS = 20_000;

  private record LaneId(TableName table, int index) {}

  /**
   * No record of the lane with this seq or a higher one lies below this offset.
   *
   * @param lastSeqThere that of the record at the offset
   */
  private record Bookmark(long seq, long offset, long lastSeqThere) {}

  private final KafkaTopicReader topics;
  private final KafkaTopicReader sparing;

  /** Lets a read that goes on where the last one stopped skip what came before. */
  private final Map<LaneId, Bookmark> bookmarks = new ConcurrentHashMap<>();

  private final Map<TopicPartition, SharedReads> shared = new ConcurrentHashMap<>();
  private final Supplier<SharedReads> newShared;

  public KafkaOutputReader(KafkaTopicReader topics, Supplier<SharedReads> newShared) {
    this.newShared = newShared;
    this.topics = topics;
    sparing = topics.sparing();
  }

  @Override
  public long read(Lane lane, long firstSeq, long lastSeq, long lastPos, Consumer<OutputRow> sink) {
    return lastSeq < firstSeq
        ? firstSeq - 1
        : read(new Pass(lane, firstSeq, lastSeq, lastPos, sink)).reached;
  }

  @Override
  public void scan(Lane lane, Consumer<TopicReader.Stored> sink) {
    topics.read(
        lane.capture().placement(),
        lane.index(),
        0,
        record -> {
          sink.accept(record);
          return true;
        });
  }

  @Override
  public void readSchemas(Placement table, int lane, Consumer<Slice> visitor) {
    topics.readSchemas(table, lane, visitor);
  }

  @Override
  public boolean hasExpired(Lane lane) {
    return topics.start(lane.capture().placement(), lane.index()).offset() > 0;
  }

  @Override
  public boolean endsAt(Lane lane, long seq, long pos) {
    Pass pass = read(new Pass(lane, seq + 1, Long.MAX_VALUE, pos, _ -> {}));
    return pass.reached == seq && pass.replay.flaws().isEmpty();
  }

  private Pass read(Pass pass) {
    LaneId id = new LaneId(pass.lane.capture().placement().table(), pass.lane.index());
    Bookmark bookmark = bookmarks.remove(id);
    if (bookmark == null || bookmark.seq() != pass.firstSeq || !goOn(pass, bookmark)) {
      visit(pass.lane, () -> search(pass), 0, pass::visit);
    }
    if (!pass.replay.flaws().isEmpty()) {
      LOG.warn("the output of {} is damaged: {}", id.table(), pass.replay.flaws().getFirst());
    }
    if (pass.reached >= pass.firstSeq) {
      bookmarks.put(id, new Bookmark(pass.reached + 1, pass.reachedOffset, pass.reachedLastSeq));
    }
    return pass;
  }

  /** Reads nothing and returns false if the topic has been made again, or has gone back in time. */
  private boolean goOn(Pass pass, Bookmark bookmark) {
    boolean[] holds = {false};
    visit(
        pass.lane,
        bookmark::offset,
        bookmark.offset(),
        record -> {
          holds[0] =
              holds[0]
                  || (pass.replay.table().equals(record.table())
                      && record.lastSeq() == bookmark.lastSeqThere());
          return holds[0] && pass.visit(record);
        });
    return holds[0];
  }

  /**
   * Begins at {@code inKafka}, or at {@code inSorted} if the partition has been sorted by table.
   */
  private void visit(
      Lane lane, LongSupplier inKafka, long inSorted, Predicate<TopicReader.Stored> visitor) {
    Placement placement = lane.capture().placement();
    TopicPartition partition =
        new TopicPartition(placement.topic(), placement.partition(lane.index()));
    if (!placement.shared()
        || !shared
            .computeIfAbsent(partition, _ -> newShared.get())
            .read(placement, lane.index(), inSorted, visitor)) {
      sparing.read(placement, lane.index(), inKafka.getAsLong(), visitor);
    }
  }

  private long search(Pass pass) {
    if (!SeqSearch.isFar(0, pass.firstSeq)) {
      return 0;
    }
    long end = topics.endOffset(pass.lane.capture().placement(), pass.lane.index());
    return SeqSearch.offsetBefore(pass.firstSeq, end, offset -> seqAt(pass, offset));
  }

  private long seqAt(Pass pass, long offset) {
    long[] seq = {SeqSearch.NONE};
    sparing.read(
        pass.lane.capture().placement(),
        pass.lane.index(),
        offset,
        record -> {
          boolean own = pass.replay.table().equals(record.table()) && record.lastSeq() >= 0;
          seq[0] = own ? record.lastSeq() : SeqSearch.NONE;
          return !own && record.offset() < offset + NEAR_RECORDS;
        });
    return seq[0];
  }

  private static final class Pass {
    private final Lane lane;
    private final long firstSeq;
    private final long lastSeq;
    private final long lastPos;
    private final Consumer<OutputRow> sink;
    private final LaneReplay replay;
    private long reached;
    private long reachedOffset;
    private long reachedLastSeq;
    private long offset;
    private long recordLastSeq;
    private boolean stopped;

    Pass(Lane lane, long firstSeq, long lastSeq, long lastPos, Consumer<OutputRow> sink) {
      this.lane = lane;
      this.firstSeq = firstSeq;
      this.lastSeq = lastSeq;
      this.lastPos = lastPos;
      this.sink = sink;
      reached = firstSeq - 1;
      replay = new LaneReplay(FormerShapes.none(lane.capture()), firstSeq, this::accept);
    }

    boolean visit(TopicReader.Stored record) {
      // Only a truncate can void a stray record. A format that has none must live with it.
      boolean strict =
          !lane.capture().placement().shared() && lane.capture().settings().format().hasTruncate();
      if (strict || replay.table().equals(record.table())) {
        offset = record.offset();
        recordLastSeq = record.lastSeq();
        replay.accept(record);
      }
      return !stopped && reached < lastSeq && !(reached >= firstSeq && damaged());
    }

    private boolean damaged() {
      return replay.broken()
          || (lane.capture().settings().format().hasTruncate() && !replay.flaws().isEmpty());
    }

    private void accept(OutputRow emission) {
      if (stopped || emission.seq() <= reached) {
        return;
      }
      stopped = damaged() || emission.seq() > lastSeq || emission.pos() > lastPos;
      if (!stopped) {
        sink.accept(emission);
        reached = emission.seq();
        reachedOffset = offset;
        reachedLastSeq = recordLastSeq;
      }
    }
  }
}
