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
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a lane's output back from its topic. */
public final class KafkaOutputReader implements OutputReader {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaOutputReader.class);

  /** Skipping this many records costs about as much as one step of a search. */
  private static final long NEAR_RECORDS = 20_000;

  private record LaneId(TableName table, int index) {}

  /**
   * No record of the lane with this seq or a higher one lies below this offset.
   *
   * @param lastSeqThere that of the record at the offset
   */
  private record Bookmark(long seq, long offset, long lastSeqThere) {}

  private final KafkaTopicReader topics;

  /** Lets a read that goes on where the last one stopped skip what came before. */
  private final Map<LaneId, Bookmark> bookmarks = new ConcurrentHashMap<>();

  private final Map<TopicPartition, SharedReads> shared = new ConcurrentHashMap<>();
  private final Supplier<SharedReads> newShared;

  public KafkaOutputReader(KafkaTopicReader topics, Supplier<SharedReads> newShared) {
    this.newShared = newShared;
    this.topics = topics;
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
    Placement placement = pass.lane.capture().placement();
    LaneId id = new LaneId(placement.table(), pass.lane.index());
    Bookmark bookmark = bookmarks.remove(id);
    Bookmark start =
        bookmark != null && bookmark.seq() <= pass.firstSeq && holds(bookmark, pass)
            ? bookmark
            : new Bookmark(1, 0, 0);
    int lane = pass.lane.index();
    if (!placement.shared()
        || !shared
            .computeIfAbsent(
                new TopicPartition(placement.topic(), placement.partition(lane)),
                _ -> newShared.get())
            .read(placement, lane, start.offset(), pass::visit)) {
      boolean far = pass.firstSeq - start.seq() > NEAR_RECORDS;
      topics.read(
          placement, lane, far ? search(pass, start.offset()) : start.offset(), pass::visit);
    }
    if (!pass.replay.flaws().isEmpty()) {
      LOG.warn("the output of {} is damaged: {}", id.table(), pass.replay.flaws().getFirst());
    }
    if (pass.reached >= pass.firstSeq) {
      bookmarks.put(id, new Bookmark(pass.reached + 1, pass.reachedOffset, pass.reachedLastSeq));
    }
    return pass;
  }

  /** The topic may have been made again since, or have gone back in time. */
  private boolean holds(Bookmark bookmark, Pass pass) {
    boolean[] same = {false};
    topics.read(
        pass.lane.capture().placement(),
        pass.lane.index(),
        bookmark.offset(),
        record -> {
          same[0] =
              pass.replay.table().equals(record.table())
                  && record.lastSeq() == bookmark.lastSeqThere();
          return false;
        });
    return same[0];
  }

  /** An offset at or below the lane's last record before the first that is wanted. */
  private long search(Pass pass, long fromOffset) {
    Placement placement = pass.lane.capture().placement();
    long low = fromOffset;
    long high = topics.endOffset(placement, pass.lane.index());
    // Where a record holds many rows, few offsets are far already.
    long nearOffsets = Math.clamp(high * NEAR_RECORDS / pass.firstSeq, 4, NEAR_RECORDS);
    while (high - low > nearOffsets) {
      long middle = (low + high) / 2;
      boolean[] before = {false};
      topics.read(
          placement,
          pass.lane.index(),
          middle,
          record -> {
            boolean own = pass.replay.table().equals(record.table()) && record.lastSeq() >= 0;
            before[0] = own && record.lastSeq() < pass.firstSeq;
            return !own && record.offset() < middle + NEAR_RECORDS;
          });
      low = before[0] ? middle : low;
      high = before[0] ? high : middle;
    }
    return low;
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
