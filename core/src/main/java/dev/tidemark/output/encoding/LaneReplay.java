package dev.tidemark.output.encoding;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Capture;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.TopicReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Decodes one lane's stored records from some seq on, and notes all that breaks the topic's rules.
 */
public final class LaneReplay {
  static final int MAX_FLAWS = 5;

  private final Slice table;
  private final long firstSeq;

  /** A change of key is several records with one seq. */
  private final boolean sharesSeqs;

  private final Consumer<OutputRow> sink;
  private final FormerShapes.Decoder decoder;
  private final List<String> flaws = new ArrayList<>();
  private boolean broken;
  private long skippedSeq;
  private long seq;
  private long offset;

  /** The sink gets stray rows too, as a consumer would. A row's flaw is noted before it does. */
  public LaneReplay(FormerShapes shapes, long firstSeq, Consumer<OutputRow> sink) {
    Capture capture = shapes.present();
    this.firstSeq = firstSeq;
    this.sink = sink;
    sharesSeqs = !capture.settings().format().hasCounts();
    table = Slice.utf8(capture.name().toString());
    decoder = shapes.decoder(this::emit);
    seq = firstSeq - 1;
  }

  /** The value of the header that the lane's records carry. */
  public Slice table() {
    return table;
  }

  public void accept(TopicReader.Stored record) {
    offset = record.offset();
    boolean foreign = record.lastSeq() < 0 || !table.equals(record.table());
    if (foreign) {
      flaw("the record at offset " + offset + " lacks this table's headers");
    } else if (skippedSeq < record.lastSeq() && record.lastSeq() < firstSeq && seq < firstSeq) {
      // What lies before this record is of no concern either.
      skippedSeq = record.lastSeq();
      flaws.clear();
      return;
    } else if (sharesSeqs && record.lastSeq() == skippedSeq && seq < firstSeq) {
      return;
    } else if (record.lastSeq() <= seq && record.value() != null) {
      flaw("seq " + record.lastSeq() + " comes again at offset " + offset);
    }
    if (!flaws.isEmpty() && seq < firstSeq && record.lastSeq() < firstSeq && firstSeq > 1) {
      return; // A later record may yet show that this one is of no concern.
    }
    try {
      Optional.ofNullable(record.value())
          .ifPresent(value -> decoder.accept(record.lastSeq(), value));
    } catch (DamagedDataException e) {
      flaw("the record at offset " + offset + " cannot be decoded: " + e.getMessage());
      broken |= !foreign;
    }
  }

  /** For a reader that begins just after the last record below the first seq. */
  public void skipToFirstSeq() {
    skippedSeq = firstSeq - 1;
  }

  /** Notes a hole if the records have not reached this seq. */
  public void expect(long lastSeq) {
    if (seq < lastSeq) {
      flaw(
          "seq "
              + (seq + 1)
              + (lastSeq > seq + 1 ? " to " + lastSeq + " are" : " is")
              + " missing");
      broken = true;
    }
  }

  /** The first few. */
  public List<String> flaws() {
    return flaws;
  }

  /** Whether rows are missing or unreadable, which is worse than a stray record among them. */
  public boolean broken() {
    return broken;
  }

  private void emit(OutputRow outputRow) {
    // A record of many rows may begin before the first that is wanted.
    if (outputRow.seq() < firstSeq && seq < firstSeq) {
      return;
    }
    if (outputRow.op() != Op.TRUNCATE) {
      expect(outputRow.seq() - 1);
    }
    seq = Math.max(seq, outputRow.seq());
    sink.accept(outputRow);
  }

  /** Notes one more. */
  public void flaw(String text) {
    if (flaws.size() < MAX_FLAWS) {
      flaws.add(text);
    }
  }
}
