package dev.tidemark.journal;

/** Turns a shard's batches, with their repeats and holes, into each entry once and in log order. */
public final class Sequencer {
  /** Receives the result. */
  public interface Listener {
    void accept(Entry entry);

    /** The log above {@code from} and up to {@code to} is lost. It may end an open transaction. */
    void gap(long from, long to);

    /** The source has another history, which goes on from this position. */
    void restart(long pos);
  }

  private int epoch;
  private Cursor cursor;

  public Sequencer(int epoch, Cursor cursor) {
    this.epoch = epoch;
    this.cursor = cursor;
  }

  public int epoch() {
    return epoch;
  }

  public Cursor cursor() {
    return cursor;
  }

  public void accept(Batch batch, Listener listener) {
    if (batch.epoch() < epoch) {
      return;
    }
    if (batch.epoch() > epoch || batch.from().compareTo(cursor) > 0) {
      if (!skipTo(batch, listener)) {
        return;
      }
    }
    long pos = 0;
    for (Entry entry : batch.entries()) {
      pos = entry instanceof Entry.Begin begin ? begin.pos() : pos;
      if (pos > cursor.pos() || (pos == cursor.pos() && number(entry) > cursor.entries())) {
        listener.accept(entry);
      }
    }
    if (batch.to().compareTo(cursor) > 0) {
      cursor = batch.to();
    }
  }

  /** Moves over what lies before the batch, unless a relay can still send it. */
  private boolean skipTo(Batch batch, Listener listener) {
    Cursor resume = Cursor.after(batch.from().pos());
    if (batch.epoch() > epoch) {
      listener.restart(resume.pos());
    } else if (Cursor.after(batch.floor()).compareTo(cursor) > 0) {
      listener.gap(cursor.betweenTransactions() ? cursor.pos() : cursor.pos() - 1, resume.pos());
    } else {
      return false;
    }
    epoch = batch.epoch();
    cursor = resume;
    return true;
  }

  private static long number(Entry entry) {
    return switch (entry) {
      case Entry.Row row -> row.number();
      case Entry.Begin _ -> 0;
      case Entry.Commit _ -> Long.MAX_VALUE;
      case Entry.Marked marked -> marked.number();
      case Entry.Truncate truncate -> truncate.number();
      case Entry.Altered altered -> altered.number();
    };
  }
}
