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
 * @param streaming those that have only an events topic, which gets a gap record
 * @param dropped those that are gone, and are emptied downstream
 * @param absent those whose rows stay as they are: no longer included, or gone under {@code on_drop
 *     = "ignore"}
 * @param closed those that stop, as an earlier table of their name has left rows
 * @param reshaped those of the {@code copied} that are to stop at a change of schema, and have one
 * @param question what an operator must say or do before it can begin
 */
public record Prospect(
    Optional<Halt> halt,
    Sinks sinks,
    Optional<String> question,
    List<Integer> shards,
    List<TableName> copied,
    List<TableName> streaming,
    List<TableName> dropped,
    List<TableName> absent,
    List<TableName> closed,
    List<TableName> reshaped) {
  static final String KAFKA_QUESTION =
      "Kafka may have restarted since the last merged change, so nothing shows whether it has lost records that debezium sinks have read; add --kafka-restored if it may have, or else --kafka-intact";
  static final String SINKS_QUESTION =
      "Kafka may have lost records that debezium sinks have read from the tables' own topics, and even which those were; empty the tables of every such sink, or move them aside, and then add --kafka-restored --emptied. Only the tables that are copied again are refilled, so move the others aside, and leave the sinks of events topics as they are";
  static final String RUNNING_QUESTION =
      "some shards had not stopped, and no record could take back what they send an emptied sink of a debezium table with no key; with --yes the command stops them all. After that, let the sinks read to the end, empty the tables of every such sink or move them aside, and run it with --kafka-restored --emptied";

  /** What sinks may hold, beside the rows of the records that Kafka has. */
  public enum Sinks {
    /** Nothing. */
    IN_STEP,
    /** Rows of records that Kafka has lost. */
    AHEAD,
    /** Kafka has lost records, and an operator has emptied every debezium sink since. */
    EMPTIED
  }

  /** Whether Kafka may have. */
  public boolean wentBack() {
    return sinks != Sinks.IN_STEP;
  }

  /**
   * Whether only an operator may begin it. A database that is empty or half restored looks as if
   * its tables had been dropped, and a table that is to stop has an owner who lets new columns in.
   */
  boolean needsOperator() {
    return question.isPresent() || !dropped.isEmpty() || !reshaped.isEmpty();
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
