package dev.tidemark.merge.shard;

import dev.tidemark.failure.Retryable;
import dev.tidemark.follow.journal.Halt;
import java.util.Collection;
import java.util.TreeSet;

/** A merger cannot go on, as Kafka has lost its checkpoint or a part of its journal. */
public final class JournalLostException extends RuntimeException implements Retryable {
  private static final long serialVersionUID = 1;

  public JournalLostException(String message) {
    super(message);
  }

  public static JournalLostException ofOlderCheckpoints(Collection<String> topics) {
    return new JournalLostException(
        "the checkpoints in Kafka are older than the records in " + new TreeSet<>(topics));
  }

  static JournalLostException ofEnd() {
    return new JournalLostException(Halt.WENT_BACK);
  }

  static JournalLostException ofDamage() {
    return new JournalLostException("the journal in Kafka has a damaged record");
  }

  static JournalLostException ofEarlierEpoch() {
    return new JournalLostException("the checkpoints in Kafka have gone back to an earlier epoch");
  }

  String reason() {
    return String.valueOf(getMessage());
  }
}
