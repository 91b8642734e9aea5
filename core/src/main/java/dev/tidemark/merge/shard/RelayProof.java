package dev.tidemark.merge.shard;

import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.follow.journal.Sequencer;

/**
 * Reads ahead to a batch that was written after the takeover, which shows that Kafka has not gone
 * back in time. Until then, the topics do not tell whether an earlier owner has taken a chunk or
 * found it lost, and to do the other would give a seq two contents.
 */
final class RelayProof implements Sequencer.Listener {
  private final Sequencer sequencer;
  private final long journalEnd;

  /** The log must be at {@code from}. */
  RelayProof(JournalPosition from, long journalEnd) {
    sequencer = from.sequencer();
    this.journalEnd = journalEnd;
  }

  /** Returns whether the proof has come. */
  boolean poll(ShardLog log, int waitMillis) {
    for (ShardLog.Stored stored : log.poll(waitMillis)) {
      sequencer.accept(
          BatchParser.parseIfIntact(stored.batch()).orElseThrow(JournalLostException::ofDamage),
          this);
      if (stored.offset() >= journalEnd) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void journalLost() {
    throw JournalLostException.ofEnd();
  }

  @Override
  public void accept(Entry entry) {}
}
