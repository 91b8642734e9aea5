package dev.tidemark.acceptance.history;

import java.util.List;
import java.util.Locale;

/** The tables of a trial. All begin with the same columns. */
public enum Table {
  ORDERS(Access.KEY, 1, 12_000),
  PARCELS(Access.KEY, 3, 8_000),
  SCANS(Access.INDEX, 1, 12_000),
  PINGS(Access.INDEX, 2, 6_000),
  /** Nearly all its rows have one value in the indexed column, and many are identical. */
  TIES(Access.INDEX, 1, 6_000),
  HEAP(Access.NONE, 1, 4_000),
  /** Its note is an excluded column. */
  PEOPLE(Access.KEY, 1, 2_000),
  EMPTIED(Access.INDEX, 1, 3_000),
  RESHAPED(Access.KEY, 1, 6_000),
  /** Never written after its first rows. */
  IDLE(Access.NONE, 1, 200);

  /** A primary key on id, an index on depot, or neither. */
  public enum Access {
    KEY,
    INDEX,
    NONE
  }

  public static final List<String> COLUMNS = List.of("id", "depot", "note", "amount", "flag");

  /** Every value of the excluded column has this in it. */
  public static final String WITHHELD = "w1thh3ld";

  public final Access access;
  public final int lanes;
  public final int firstRows;

  Table(Access access, int lanes, int firstRows) {
    this.access = access;
    this.lanes = lanes;
    this.firstRows = firstRows;
  }

  public static Table named(String qualified) {
    return valueOf(qualified.substring("public.".length()).toUpperCase(Locale.ROOT));
  }

  public boolean keyed() {
    return access == Access.KEY;
  }

  public String simpleName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** The row as consumers should get it. */
  public Row published(Row row) {
    return row != null && this == PEOPLE ? row.with("note", null) : row;
  }

  @Override
  public String toString() {
    return "public." + simpleName();
  }
}
