package dev.tidemark.store.protocol;

/**
 * A table as it is between two changes to its definition.
 *
 * @param relation the table's id, which survives a rename
 * @param version this definition's id, unique in the store
 * @param storage where the rows are kept; a truncate or a rewrite moves them
 */
public record TableDefinition(long relation, long version, long storage, TableSpec spec) {
  /** Why a table has a new definition. */
  public enum Cause {
    CREATED,
    /** Its rows keep their images. */
    ALTERED,
    /** Its rows have new images, and no change was logged for them. */
    REWRITTEN,
    TRUNCATED,
    DROPPED
  }
}
