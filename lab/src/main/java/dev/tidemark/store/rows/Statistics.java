package dev.tidemark.store.rows;

import dev.tidemark.bytes.Slice;
import dev.tidemark.store.protocol.GeneratedRows;
import dev.tidemark.store.protocol.TableSpec;
import org.jspecify.annotations.Nullable;

/** A table's running figures. One thread counts and any may read. */
public final class Statistics {
  /** The figures at one moment. */
  public record Figures(long rows, long bytes, long writes) {}

  private volatile Figures figures;

  public Statistics(Figures figures) {
    this.figures = figures;
  }

  /** The figures of a table that has only its starting rows. */
  public static Statistics starting(TableSpec spec, long writes) {
    long rows = spec.generated() == null ? 0 : spec.generated().rows();
    return new Statistics(new Figures(rows, rows * GeneratedRows.ROW_BYTES, writes));
  }

  public Figures figures() {
    return figures;
  }

  void count(@Nullable Slice before, @Nullable Slice after) {
    Figures old = figures;
    long rows = (after == null ? 0L : 1) - (before == null ? 0 : 1);
    long bytes = (after == null ? 0L : after.length()) - (before == null ? 0 : before.length());
    figures = new Figures(old.rows + rows, Math.max(0, old.bytes + bytes), old.writes + 1);
  }
}
