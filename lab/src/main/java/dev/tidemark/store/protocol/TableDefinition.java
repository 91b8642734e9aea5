package dev.tidemark.store.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A table as it is between two changes to its definition.
 *
 * @param relation the table's id, which survives a rename
 * @param version this definition's id, unique in the store
 * @param storage where the rows are kept; a truncate or a rewrite moves them
 * @param dropped the ids of the columns that it has lost, which no other column gets
 */
public record TableDefinition(
    long relation,
    long version,
    long storage,
    TableSpec spec,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Integer> dropped) {
  /** For each column, its number among all that the table ever had, from 1. */
  public List<Integer> columnIds() {
    return IntStream.rangeClosed(1, spec.columns().size() + dropped.size())
        .boxed()
        .filter(id -> !dropped.contains(id))
        .toList();
  }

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
