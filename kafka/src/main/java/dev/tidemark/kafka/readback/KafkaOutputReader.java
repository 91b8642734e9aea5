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

  private record LaneId(TableName table, int index) {
    static LaneId of(Lane lane) {
      return new LaneId(lane.capture().name(), lane.index());
    }
  }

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
    if (lastSeq < firstSeq) {
      bookmarks.remove(LaneId.of(lane));
      return firstSeq - 1;
    }
    return read(new Pass(lane, firstSeq, lastSeq, lastPos, sink)).reached;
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

  /** It follows the read of that record, whose batch it need not fetch again. */
  @Override
  public boolean endsAt(Lane lane, long seq, long pos) {
    Pass pass = new Pass(lane, seq + 1, Long.MAX_VALUE, pos, _ -> {});
    Bookmark bookmark = bookmarks.get(LaneId.of(lane));
    if (bookmark != null && bookmark.seq() == seq + 1 && bookmark.lastSeqThere() == seq) {
      pass.replay.skipToFirstSeq();
      visit(lane, bookmark.offset() + 1, pass::visit);
      end(pass);
    } else {
      read(pass);
    }
    return pass.reached == seq && pass.replay.flaws().isEmpty();
  }

  private Pass read(Pass pass) {
    Bookmark bookmark = bookmarks.remove(LaneId.of(pass.lane));
    if (bookmark == null || bookmark.seq() != pass.firstSeq || !goOn(pass, bookmark)) {
      search(pass);
    }
    return end(pass);
  }

  private Pass end(Pass pass) {
    LaneId id = LaneId.of(pass.lane);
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
        bookmark.offset(),
        record -> {
          holds[0] = holds[0] || (pass.owns(record) && record.lastSeq() == bookmark.lastSeqThere());
          return holds[0] && pass.visit(record);
        });
    return holds[0];
  }

  private void visit(Lane lane, long fromOffset, Predicate<TopicReader.Stored> visitor) {
    if (!visitSorted(lane, fromOffset, visitor)) {
      sparing.read(lane.capture().placement(), lane.index(), fromOffset, visitor);
    }
  }

  /** False unless the lane's partition is shared, and has been sorted by table. */
  private boolean visitSorted(Lane lane, long fromOffset, Predicate<TopicReader.Stored> visitor) {
    Placement placement = lane.capture().placement();
    return placement.shared()
        && shared
            .computeIfAbsent(
                new TopicPartition(placement.topic(), placement.partition(lane.index())),
                _ -> newShared.get())
            .read(placement, lane.index(), fromOffset, visitor);
  }

  /** Finds the first record that is wanted, and reads on from there. */
  private void search(Pass pass) {
    if (visitSorted(pass.lane, 0, pass::visit)) {
      return;
    }
    Placement placement = pass.lane.capture().placement();
    long from = 0;
    if (SeqSearch.isFar(0, pass.firstSeq)) {
      long end = topics.endOffset(placement, pass.lane.index());
      from = SeqSearch.offsetBefore(pass.firstSeq, end, offset -> probe(pass, offset));
    }
    if (!pass.hasBegun) {
      sparing.read(placement, pass.lane.index(), from, pass::visit);
    }
  }

  /** The probe that ends a search is also the read, so that its batch is fetched only once. */
  private long probe(Pass pass, long offset) {
    long[] seq = {SeqSearch.NONE};
    sparing.read(
        pass.lane.capture().placement(),
        pass.lane.index(),
        offset,
        record -> {
          if (pass.hasBegun) {
            return pass.visit(record);
          }
          if (!pass.owns(record) || record.lastSeq() < 0) {
            return record.offset() < offset + NEAR_RECORDS;
          }
          seq[0] = record.lastSeq();
          return seq[0] < pass.firstSeq
              && !SeqSearch.isFar(seq[0], pass.firstSeq)
              && pass.visit(record);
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
    private boolean hasBegun;

    Pass(Lane lane, long firstSeq, long lastSeq, long lastPos, Consumer<OutputRow> sink) {
      this.lane = lane;
      this.firstSeq = firstSeq;
      this.lastSeq = lastSeq;
      this.lastPos = lastPos;
      this.sink = sink;
      reached = firstSeq - 1;
      replay = new LaneReplay(FormerShapes.none(lane.capture()), firstSeq, this::accept);
    }

    boolean owns(TopicReader.Stored record) {
      return replay.table().equals(record.table());
    }

    boolean visit(TopicReader.Stored record) {
      hasBegun = true;
      // Only a truncate can void a stray record. A format that has none must live with it.
      boolean strict =
          !lane.capture().placement().shared() && lane.capture().settings().format().hasTruncate();
      if (strict || owns(record)) {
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
