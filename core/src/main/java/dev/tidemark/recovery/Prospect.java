package dev.tidemark.recovery;

import dev.tidemark.follow.journal.Halt;
import dev.tidemark.model.table.TableName;
import java.util.List;
import java.util.Optional;

/**
 * What a new epoch would do.
 *
 * @param halt empty if the pipeline is running
 * @param shards those that would start blank; empty if all would, and the epoch would rise
 * @param absent those that are gone or no longer included, whose topics stay as they are
 * @param reshaped those of the {@code copied} that are to stop at a change of schema, and have one
 */
public record Prospect(
    Optional<Halt> halt,
    List<Integer> shards,
    List<TableName> copied,
    List<TableName> absent,
    List<TableName> reshaped) {
  /** Throws unless a gap would do instead. */
  public Halt.Unproved unproved() {
    return halt.map(Halt::unproved)
        .orElseThrow(() ->
            new IllegalStateException(
                halt.map(lost -> "a gap will not do: " + lost.sentence())
                    .orElse("the pipeline has not stopped")));
  }
}
