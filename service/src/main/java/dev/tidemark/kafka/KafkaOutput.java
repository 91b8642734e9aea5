package dev.tidemark.kafka;

import dev.tidemark.bytes.Slice;
import dev.tidemark.output.Change;
import dev.tidemark.output.Codec;
import dev.tidemark.output.Ending;
import dev.tidemark.output.Lane;
import dev.tidemark.output.Output;
import dev.tidemark.output.SchemaJson;
import dev.tidemark.row.Segment;
import dev.tidemark.table.Capture;
import dev.tidemark.table.Format;
import dev.tidemark.table.Placement;
import dev.tidemark.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/** Sorts one shard's records into drafts for their partitions. Encoding comes later. */
final class KafkaOutput implements Output {
  /** About what a record costs beyond its images. */
  private static final int RECORD_BYTES = 96;

  /**
   * An arrow record of changes ends with the one that takes it to this size. Part of the format.
   */
  private static final int RUN_BYTES = 256 << 10;

  private final Drafts drafts;
  private final TopicPartition early;
  private final TopicPartition schemas;

  /** Also read by the sender's thread, when a topic has gone missing. */
  private final Map<TableName, LaneWriter> writers = new ConcurrentHashMap<>();

  KafkaOutput(Drafts drafts, TopicPartition early, TopicPartition schemas) {
    this.drafts = drafts;
    this.early = early;
    this.schemas = schemas;
  }

  @Override
  public void change(Lane lane, Change change, Ending ending) {
    writer(lane).change(change, ending);
  }

  @Override
  public void rows(
      Lane lane, long firstSeq, long pos, Segment rows, boolean repair, Ending ending) {
    writer(lane).rows(firstSeq, pos, rows, repair, ending);
  }

  @Override
  public void early(Lane lane, Change change) {
    LaneWriter writer = writer(lane);
    drafts.add(
        early,
        bytesOf(change),
        true,
        batch ->
            writer.earlyCodec.changes(List.of(change), Ending.MORE, batch.about(writer.headers)));
  }

  @Override
  public void schema(Lane lane, long seq, long pos) {
    Headers.Fixed headers = writer(lane).headers;
    long bytes = (long) RECORD_BYTES * (1 + lane.capture().shape().columns().size());
    drafts.add(
        schemas, bytes, true, batch -> SchemaJson.write(lane, seq, pos, batch.about(headers)));
  }

  /** The tables that have been written to. */
  List<Placement> placements() {
    return writers.values().stream().map(writer -> writer.lane.capture().placement()).toList();
  }

  private LaneWriter writer(Lane lane) {
    LaneWriter writer = writers.get(lane.capture().name());
    if (writer == null || !writer.serves(lane)) {
      if (writer != null) {
        writer.endRun(Ending.MORE);
      }
      writer = new LaneWriter(lane);
      writers.put(lane.capture().name(), writer);
    }
    return writer;
  }

  private static long bytesOf(Change change) {
    Slice before = change.before();
    Slice after = change.after();
    return (long) RECORD_BYTES
        + (before == null ? 0 : before.length())
        + (after == null ? 0 : after.length());
  }

  private final class LaneWriter {
    private final TopicPartition partition;
    private final Format format;
    private final Headers.Fixed headers;
    private final Codec codec;
    private final Codec earlyCodec;
    private final List<Change> run = new ArrayList<>();
    private Lane lane;
    private long runBytes;

    LaneWriter(Lane lane) {
      Capture capture = lane.capture();
      this.lane = lane;
      partition =
          new TopicPartition(
              capture.placement().topic(), capture.placement().partition(lane.index()));
      format = capture.settings().format();
      headers = Headers.of(lane);
      codec = Codec.of(capture);
      earlyCodec = format == Format.JSON ? codec : Codec.early(capture.shape());
    }

    /** Compares in full only when the merger has a new object. */
    @SuppressWarnings("ReferenceEquality")
    boolean serves(Lane other) {
      if (other.capture() != lane.capture() && !other.equals(lane)) {
        return false;
      }
      lane = other;
      return true;
    }

    void change(Change change, Ending ending) {
      run.add(change);
      runBytes += bytesOf(change);
      if (format != Format.ARROW || ending != Ending.MORE || runBytes >= RUN_BYTES) {
        endRun(ending);
      }
    }

    void endRun(Ending ending) {
      if (!run.isEmpty()) {
        List<Change> changes = List.copyOf(run);
        add(runBytes, batch -> codec.changes(changes, ending, batch.about(headers)));
        run.clear();
        runBytes = 0;
      }
    }

    void rows(long firstSeq, long pos, Segment rows, boolean repair, Ending ending) {
      endRun(Ending.MORE);
      if (format.hasCounts() || rows.copies() == rows.entries()) {
        addRows(firstSeq, pos, rows, repair, ending);
        return;
      }
      // One entry can stand for millions of records, so it is cut into parts that fit in a batch.
      long endSeq = firstSeq + rows.copies();
      long[] seq = {firstSeq};
      Segment.Builder parts =
          new Segment.Builder(part -> {
            long next = seq[0] + part.copies();
            addRows(seq[0], pos, part, repair, next == endSeq ? ending : Ending.MORE);
            seq[0] = next;
          });
      rows.forEach((image, count) -> {
        for (long copy = Math.abs(count); copy > 0; copy--) {
          parts.add(0, image, Long.signum(count));
        }
      });
      parts.flush();
    }

    private void addRows(long firstSeq, long pos, Segment rows, boolean repair, Ending ending) {
      // Sixteen bytes a row keep a batch of the narrowest rows from holding a million records.
      add(
          rows.rows().length() + 16L * rows.entries(),
          batch -> codec.rows(firstSeq, pos, rows, repair, ending, batch.about(headers)));
    }

    private void add(long bytes, Consumer<BatchBuilder> part) {
      // Arrow compresses large records itself.
      drafts.add(partition, bytes, format != Format.ARROW || bytes < RUN_BYTES / 8, part);
    }
  }
}
