package dev.tidemark.merge.shard;

import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.follow.journal.Sequencer;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Reads on in the journal to learn whether Kafka has gone back in time. If it has, the topics do
 * not show what earlier owners sent. Only a relay can tell, so it takes a batch that was written
 * after the takeover to rule that out.
 */
final class RestoreLookahead implements Sequencer.Listener {
  private final Sequencer sequencer;
  private final long journalEnd;
  private long offset = -1;
  private boolean sawLoss;

  RestoreLookahead(JournalPosition from, long journalEnd) {
    sequencer = from.sequencer();
    this.journalEnd = journalEnd;
  }

  boolean isDone() {
    return offset >= journalEnd || sawLoss;
  }

  /** The offset from which the journal goes on after a loss; empty if there has been none. */
  OptionalLong afterLoss() {
    return sawLoss ? OptionalLong.of(offset) : OptionalLong.empty();
  }

  /** Takes the next batch. */
  void read(long batchOffset, Batch batch) {
    if (!isDone()) {
      offset = batchOffset;
      sequencer.accept(batch, this);
    }
  }

  /** Takes the log's next batches, if it needs any. The caller must seek afterwards. */
  void poll(ShardLog log, int waitMillis) {
    if (isDone()) {
      return;
    }
    for (ShardLog.Stored stored : log.poll(waitMillis)) {
      Optional<Batch> batch = BatchParser.parseIfIntact(stored.batch());
      if (batch.isPresent()) {
        read(stored.offset(), batch.get());
      } else if (!isDone()) {
        offset = stored.offset() + 1;
        sawLoss = true;
      }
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
