package dev.tidemark.output.encoding;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.CountedRow;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.row.Segment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Settings;
import dev.tidemark.output.Change;
import dev.tidemark.output.Codec;
import dev.tidemark.output.CopiedRows;
import dev.tidemark.output.Output;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.RecordSink;
import dev.tidemark.output.WaitingChanges;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Cuts one lane's output into pieces that can be encoded apart, on any thread. The cuts depend only
 * on what it is given, so a resend has the same records.
 */
public final class OutputSplitter {
  /** About what a record costs beyond its images. */
  private static final int RECORD_BYTES = 96;

  /**
   * An arrow record of changes ends with the one that takes it to this size. Part of the format.
   */
  private static final int RUN_BYTES = 256 << 10;

  /** A piece of rows is cut to weigh about this much, so that Kafka takes its batch. */
  private static final long PIECE_BYTES = 4 << 20;

  /** Takes pieces in order. */
  public interface Pieces {
    /** {@code piece} writes at least one record, and holds about {@code bytes} of memory. */
    void add(long bytes, Consumer<RecordSink> piece);
  }

  private final Codec codec;
  private final Format format;
  private final long rowWeightBytes;
  private final @Nullable RowHasher keys;
  private final Pieces pieces;

  private final WaitingChanges run = new WaitingChanges();
  private long runBytes;
  private long lastRunSeq;

  // Rows that are being cut anew, and what they have in common.
  private Segment.Builder recut = new Segment.Builder(this::addRecut);
  private final List<CountedRow> heldReads = new ArrayList<>();
  private int recutEntries;
  private long heldKey;
  private long nextSeq;
  private long endSeq;
  private long pos;
  private long micros;
  private long number;
  private Change.@Nullable Origin origin;
  private RecordFlags ending = RecordFlags.MORE;

  public OutputSplitter(Capture capture, Pieces pieces) {
    this.pieces = pieces;
    codec = Codecs.of(capture);
    format = capture.settings().format();
    rowWeightBytes = weigh(capture);
    keys = capture.shape().key().isEmpty() ? null : capture.hasher();
  }

  /**
   * What a row weighs beyond its image. Its record has an envelope, and names every column, even
   * one that is NULL, so it can be thousands of times its size. That compresses well, but a
   * consumer opens a batch whole, and librdkafka may give up above 33 MB. So it counts half. An
   * arrow record names its columns once, and where it is cut is part of the format.
   */
  private static long weigh(Capture capture) {
    Settings settings = capture.settings();
    long perColumn = settings.debeziumSchemas() ? 160 : 8;
    long copies = settings.debeziumSchemas() ? 3 : 1;
    long names = 0;
    for (Column column : capture.shape().columns()) {
      names += copies * column.name().length() + perColumn;
      if (settings.debeziumSchemas()) {
        names += column.labels().stream().mapToLong(label -> 2L * (label.length() + 1)).sum();
      }
    }
    return switch (settings.format()) {
      case ARROW -> Math.max(16, names / 8);
      case JSON -> (names + 128) / 2;
      case DEBEZIUM -> (names + (settings.debeziumSchemas() ? 4096 : 640)) / 2;
    };
  }

  /** What a change's record weighs, in any format. */
  public long weightOf(Change change) {
    return bytesOf(change) + rowWeightBytes;
  }

  private static long bytesOf(Change change) {
    return RECORD_BYTES + change.imageBytes();
  }

  /** As {@link Output#change}. */
  public void change(Change change, RecordFlags last) {
    releaseReads();
    boolean alone = change.alteration() != null;
    if (!run.isEmpty() && (alone || lastRunSeq + 1 != change.seq())) {
      endRun(RecordFlags.MORE);
    }
    run.add(change);
    lastRunSeq = change.seq();
    runBytes += bytesOf(change);
    if (alone || format != Format.ARROW || last != RecordFlags.MORE || runBytes >= RUN_BYTES) {
      endRun(last);
    }
  }

  /**
   * As {@link Output#rows}. Where a repair replaces the row of a key, the delete is put first: a
   * consumer that keeps rows by key would otherwise end up with neither.
   */
  public void rows(CopiedRows copied, RecordFlags last) {
    Segment rows = copied.rows();
    endRun(RecordFlags.MORE);
    RowHasher byKey = copied.origin() == null ? null : keys;
    if (byKey == null) {
      releaseReads();
      boolean fits = rows.entries() * rowWeightBytes <= PIECE_BYTES;
      if (fits && (format.hasCounts() || rows.copies() == rows.entries())) {
        add(copied, last);
        return;
      }
    }
    nextSeq = heldReads.isEmpty() ? copied.firstSeq() : nextSeq;
    endSeq = copied.firstSeq() + seqs(rows);
    pos = copied.pos();
    micros = copied.commitMicros();
    number = copied.number();
    origin = copied.origin();
    ending = last;
    rows.forEach(
        byKey == null ? this::put : (image, count) -> reorder(byKey.hash(image), image, count));
    if (last != RecordFlags.MORE) {
      releaseReads();
    }
    recut.flush();
    // Its buffer has grown, and each of thousands of lanes would keep one.
    recut = new Segment.Builder(this::addRecut);
  }

  /** Whether it holds rows back. It never does after a record that is the last at its position. */
  public boolean isHolding() {
    return !run.isEmpty() || !heldReads.isEmpty();
  }

  /** The changes of the arrow record that is not complete yet. */
  public WaitingChanges waiting() {
    return run;
  }

  /** Hands on what it holds, as the lane goes on under another shape. */
  public void finish() {
    endRun(RecordFlags.MORE);
    releaseReads();
  }

  private void endRun(RecordFlags last) {
    if (!run.isEmpty()) {
      List<Change> changes = run.take();
      pieces.add(
          runBytes + rowWeightBytes * changes.size(),
          sink -> {
            number(changes, sink);
            codec.changes(changes, last, sink);
          });
      runBytes = 0;
    }
  }

  /** Other lanes' changes can lie between the rows of one arrow record. */
  private static void number(List<Change> changes, RecordSink sink) {
    sink.number(changes.getFirst().number());
    if (changes.getLast().number() != changes.getFirst().number()) {
      StringJoiner steps = new StringJoiner(",");
      for (int index = 1; index < changes.size(); index++) {
        steps.add(Long.toString(changes.get(index).number() - changes.get(index - 1).number()));
      }
      sink.header(RecordSink.NUMBER_STEPS, Slice.utf8(steps.toString()));
    }
  }

  /** Rows come in the order of their keys' hashes, so a key's rows are neighbours. */
  private void reorder(long key, Slice image, long count) {
    if (key != heldKey) {
      putReads();
      heldKey = key;
    }
    if (count < 0) {
      put(image, count);
    } else {
      heldReads.add(new CountedRow(image, count));
    }
  }

  private void releaseReads() {
    putReads();
    recut.flush();
  }

  private void putReads() {
    for (CountedRow read : heldReads) {
      put(read.image(), read.count());
    }
    heldReads.clear();
  }

  /** Without counts, one entry can stand for millions of records, which no batch could hold. */
  private void put(Slice image, long count) {
    if (format.hasCounts()) {
      putEntry(image, count);
      return;
    }
    for (long copy = Math.abs(count); copy > 0; copy--) {
      putEntry(image, Long.signum(count));
    }
  }

  private void putEntry(Slice image, long count) {
    recutEntries++;
    recut.add(0, image, count);
    if (recutEntries * rowWeightBytes >= PIECE_BYTES) {
      recut.flush();
    }
  }

  private void addRecut(Segment rows) {
    recutEntries = 0;
    long firstSeq = nextSeq;
    nextSeq += seqs(rows);
    add(
        new CopiedRows(firstSeq, pos, micros, rows, origin, number),
        nextSeq == endSeq ? ending : RecordFlags.MORE);
  }

  private void add(CopiedRows copied, RecordFlags last) {
    Segment rows = copied.rows();
    long bytes = rows.rows().length() + rowWeightBytes * rows.entries();
    pieces.add(
        bytes,
        sink -> {
          sink.number(copied.number());
          codec.rows(copied, last, sink);
        });
  }

  private long seqs(Segment rows) {
    return format.hasCounts() ? rows.entries() : rows.copies();
  }
}
