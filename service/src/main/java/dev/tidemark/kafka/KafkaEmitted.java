package dev.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Decimal;
import dev.tidemark.bytes.Slice;
import dev.tidemark.output.Codec;
import dev.tidemark.output.Emission;
import dev.tidemark.output.Emitted;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Op;
import dev.tidemark.table.Placement;
import dev.tidemark.table.TableName;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a lane's output back from its topic. */
final class KafkaEmitted implements Emitted {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaEmitted.class);
  private static final String TABLE = Headers.TABLE.text();
  private static final String SEQ = Headers.SEQ.text();
  private static final String LAST_SEQ = "last_seq";

  private record LaneId(TableName table, int index) {}

  /** No record of the lane with this seq or a higher one lies below this offset. */
  private record Bookmark(long seq, long offset) {}

  private final Scans scans;
  private final Topics topics;

  /** Lets a read that goes on where the last one stopped skip what came before. */
  private final Map<LaneId, Bookmark> bookmarks = new ConcurrentHashMap<>();

  KafkaEmitted(Scans scans, Topics topics) {
    this.scans = scans;
    this.topics = topics;
  }

  @Override
  public long read(Lane lane, long firstSeq, long lastSeq, long lastPos, Consumer<Emission> sink) {
    Placement placement = lane.capture().placement();
    if (lastSeq < firstSeq || !topics.exists(placement.topic())) {
      return firstSeq - 1;
    }
    LaneId id = new LaneId(placement.table(), lane.index());
    Bookmark bookmark = bookmarks.remove(id);
    Reading reading = new Reading(lane, firstSeq, lastSeq, lastPos, sink);
    try {
      scans.committed(
          new TopicPartition(placement.topic(), placement.partition(lane.index())),
          bookmark != null && bookmark.seq() <= firstSeq ? bookmark.offset() : 0,
          reading::visit);
    } catch (DamagedDataException e) {
      LOG.warn(
          "the output of {} is unreadable after seq {}: {}",
          id.table(),
          reading.reached,
          e.getMessage());
    }
    if (reading.reached >= firstSeq) {
      bookmarks.put(id, new Bookmark(reading.reached + 1, reading.reachedOffset));
    }
    return reading.reached;
  }

  private static final class Reading {
    private final byte[] table;
    private final long lastSeq;
    private final long lastPos;
    private final Consumer<Emission> sink;
    private final Consumer<Slice> decoder;
    private long reached;
    private long reachedOffset;
    private long offset;
    private boolean stopped;

    Reading(Lane lane, long firstSeq, long lastSeq, long lastPos, Consumer<Emission> sink) {
      this.lastSeq = lastSeq;
      this.lastPos = lastPos;
      this.sink = sink;
      table = lane.capture().name().toString().getBytes(UTF_8);
      reached = firstSeq - 1;
      decoder = Codec.of(lane.capture()).decoder(this::accept);
    }

    boolean visit(ConsumerRecord<byte[], byte[]> record) {
      Header name = record.headers().lastHeader(TABLE);
      if (name != null && Arrays.equals(name.value(), table) && record.value() != null) {
        Header last = record.headers().lastHeader(LAST_SEQ);
        if (number(last != null ? last : record.headers().lastHeader(SEQ)) > reached) {
          offset = record.offset();
          decoder.accept(Slice.of(record.value()));
        }
      }
      return !stopped && reached < lastSeq;
    }

    private void accept(Emission emission) {
      if (stopped || emission.seq() <= reached) {
        return;
      }
      boolean follows = emission.seq() == reached + 1 || emission.op() == Op.TRUNCATE;
      stopped = !follows || emission.seq() > lastSeq || emission.pos() > lastPos;
      if (!stopped) {
        sink.accept(emission);
        reached = emission.seq();
        reachedOffset = offset;
      }
    }

    private static long number(@Nullable Header header) {
      if (header == null || header.value() == null) {
        throw new DamagedDataException("a record has no seq");
      }
      return Decimal.parse(Slice.of(header.value()));
    }
  }
}
