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
 * @param dropped those that are gone, and are emptied downstream
 * @param replaced those of the {@code copied} that keep their rows at a drop, and may have had one
 * @param undecided those that are gone and kept, and stop until an operator says if their rows stay
 * @param absent those that are kept or no longer included, whose topics stay as they are
 * @param reshaped those of the {@code copied} that are to stop at a change of schema, and have one
 * @param parked the kept tables whose topics have yet to take some records
 * @param wentBack whether Kafka may have, so that sinks can hold keys which no topic shows
 * @param asksAboutKafka whether only an operator can tell that, and a table's sinks depend on it
 */
public record Prospect(
    Optional<Halt> halt,
    boolean wentBack,
    boolean asksAboutKafka,
    List<Integer> shards,
    List<TableName> copied,
    List<TableName> dropped,
    List<TableName> replaced,
    List<TableName> undecided,
    List<TableName> absent,
    List<TableName> reshaped,
    List<TableName> parked) {
  public static final String KAFKA_QUESTION =
      "both Kafka and the source may have restarted, so nothing shows whether Kafka has lost records that debezium sinks have read; add --kafka-restored if it may have, or else --kafka-intact";

  /**
   * Whether only an operator may begin it. A database that is empty or half restored looks as if
   * its tables had been dropped, and a table that is to stop has an owner who lets new columns in.
   */
  boolean needsOperator() {
    return asksAboutKafka || !dropped.isEmpty() || !replaced.isEmpty() || !reshaped.isEmpty();
  }

  /** Throws unless a gap would do instead. */
  public Halt.Unproved unproved() {
    return halt.map(Halt::unproved)
        .orElseThrow(() ->
            new IllegalStateException(
                halt.map(lost -> "a gap will not do: " + lost.sentence())
                    .orElse("the pipeline has not stopped")));
  }
}
