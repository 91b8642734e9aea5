package dev.tidemark.merge.shard;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.follow.journal.Sequencer;

/**
 * Reads on in the journal to learn whether Kafka has gone back in time. If it has, the topics do
 * not show what earlier owners sent. Only a relay can tell, so it takes a batch that was written
 * after the takeover to rule that out.
 */
final class RestoreLookahead implements Sequencer.Listener {
  private final Sequencer sequencer;
  private final long journalEnd;
  private boolean isPastTakeover;
  private boolean sawLoss;

  RestoreLookahead(JournalPosition from, long journalEnd) {
    sequencer = from.sequencer();
    this.journalEnd = journalEnd;
  }

  boolean isDone() {
    return isPastTakeover || sawLoss;
  }

  boolean rulesOutARestore() {
    return isPastTakeover && !sawLoss;
  }

  /** Takes the next batch. */
  void read(long offset, Batch batch) {
    if (!isDone()) {
      sequencer.accept(batch, this);
      isPastTakeover = offset >= journalEnd;
    }
  }

  /** Takes the log's next batches. The caller must seek back afterwards. */
  void poll(ShardLog log, int waitMillis) {
    try {
      log.poll(waitMillis).forEach(one -> read(one.offset(), BatchParser.parse(one.batch())));
    } catch (JournalLostException | DamagedDataException e) {
      sawLoss = true;
    }
  }

  @Override
  public void journalLost(int epoch) {
    sawLoss = true;
  }

  @Override
  public void accept(Entry entry) {}

  @Override
  public void gap(long from, long to) {}

  @Override
  public void restart(int epoch, long pos) {}

  @Override
  public void renew(int epoch, long pos) {}
}
