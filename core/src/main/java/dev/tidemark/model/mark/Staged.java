package dev.tidemark.model.mark;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;

/**
 * Where one lane's rows of a chunk are staged, and the hash of the staged bytes.
 *
 * @param offset in the shard's own partition of staging; -1 if they are not there
 * @param copies where they are instead. That is one record, or two in the marks of releases up to
 *     0.8.0, whose partitions for these had one replica each.
 */
public record Staged(
    long offset,
    long hash,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Copy> copies) {
  /** The lane has no rows in the chunk, so nothing was staged. */
  public static final Staged NOTHING = new Staged(-1, 0);

  /** Stands for the shard's own partition, among the numbers of its further ones. */
  public static final int OWN_PARTITION = -1;

  /** A record in one of the further partitions that the lane's shard has for chunks. */
  public record Copy(int partition, long offset) {}

  public Staged(long offset, long hash) {
    this(offset, hash, List.of());
  }

  /** Other rows in the same record. */
  public Staged withHash(long other) {
    return new Staged(offset, other, copies);
  }
}
