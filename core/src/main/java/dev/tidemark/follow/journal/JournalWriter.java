package dev.tidemark.follow.journal;

import dev.tidemark.bytes.Slice;
import java.util.Optional;
import java.util.stream.Stream;

/** A relay's side of the journal, for one thread. Once a call has thrown, open another. */
public interface JournalWriter extends AutoCloseable {
  int shards();

  /** The shard's batches, whoever wrote them. Each is fetched when it is asked for. */
  Stream<Slice> newestFirst(int shard);

  default Optional<Slice> last(int shard) {
    return newestFirst(shard).findFirst();
  }

  /**
   * False only if something shows that Kafka has not been restored since the journal reached this
   * position.
   */
  default boolean mayHaveGoneBack(long confirmedPos) {
    return false;
  }

  /** Appends in order, at any size. Blocks only while too many bytes are on their way. */
  void append(int shard, byte[] batch);

  /** Whether enough is on its way to keep a partition busy. If not, an append will not block. */
  boolean hasBacklog();

  /**
   * How many of this writer's appends, counted from its first, are durable. Throws if one failed.
   */
  long durable();

  /** Blocks until all of its appends are durable. Throws if one failed. */
  void awaitDurable();

  @Override
  void close();
}
