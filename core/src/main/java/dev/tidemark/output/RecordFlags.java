package dev.tidemark.output;

/** How a record stands among its lane's records at the same position. */
public enum RecordFlags {
  /** Others follow. */
  MORE,
  /** It is the last. */
  LAST,
  /** It is the last, and the lane now equals the source. */
  EXACT
}
