package dev.tidemark.model.mark;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;

/**
 * Where one lane's rows of a chunk are staged, and the hash of the staged bytes.
 *
 * @param offset in the shard's replicated partition; -1 if they are not there
 * @param copies where they are instead, each on another broker
 */
public record Staged(
    long offset,
    long hash,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Copy> copies) {
  /** The lane has no rows in the chunk, so nothing was staged. */
  public static final Staged NOTHING = new Staged(-1, 0);

  /** Stands for the shard's replicated partition, among the numbers of those that hold copies. */
  public static final int REPLICATED = -1;

  /** A record in a partition that has one replica, and belongs to the lane's shard. */
  public record Copy(int partition, long offset) {}

  public Staged(long offset, long hash) {
    this(offset, hash, List.of());
  }

  /** Other rows in the same record. */
  public Staged withHash(long other) {
    return new Staged(offset, other, copies);
  }
}
