package dev.tidemark.store.protocol;

/** A column's type. Values are text, in the form that PostgreSQL prints. */
public enum ColumnType {
  /** 64 bits, with no plus sign and no leading zero. */
  INTEGER,
  /** {@code t} or {@code f}. */
  BOOLEAN,
  /** Such as {@code -12.50}. 1.0 and 1.00 sort as one value but are different rows. */
  DECIMAL,
  /** {@code 2027-01-05}. */
  DATE,
  /** {@code 2027-01-05 14:02:23.25+00}. The fraction is optional and has no trailing zero. */
  TIMESTAMP,
  /** UTF-8 without NUL, ordered by its bytes. */
  TEXT,
  /** Text that has no order, and so cannot be indexed. */
  JSON
}
