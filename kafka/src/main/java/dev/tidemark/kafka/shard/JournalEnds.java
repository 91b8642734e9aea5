package dev.tidemark.kafka.shard;

import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.Journaled;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.kafka.protocol.connection.Fetches;
import dev.tidemark.kafka.topics.Topics;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** What the journal's first and last batches show of the time since they were written. */
public record JournalEnds(BrokerClientPool brokerClients, Topics topics) {
  public boolean hasOneOf(long boot) {
    return exists()
        && IntStream.range(0, topics.shards())
            .mapToObj(shard -> new NewestBatches(brokerClients, topics).of(shard).findFirst())
            .flatMap(last -> last.flatMap(BatchParser::parseIfIntact).stream())
            .anyMatch(batch -> batch.lineage().boot() == boot);
  }

  /**
   * A relay appends to a restored journal, and only a merger finds the hole. So this goes by the
   * first batch, as trimming always leaves one that has been merged.
   */
  public boolean mayHaveNewLeaders() {
    return !exists() || any((fetches, partition) -> fetches.mayHaveNewLeader(partition, 0));
  }

  /**
   * A restore gives every partition a new one. Only the time since the last confirmed batch counts,
   * as a merger finds any hole before that.
   */
  boolean hasKeptALeader(long confirmedPos) {
    return IntStream.range(0, topics.shards())
        .anyMatch(shard -> {
          long offset = confirmedPos == 0 ? 0 : lastOffsetUpTo(confirmedPos, shard);
          return test(shard, (fetches, partition) -> !fetches.mayHaveNewLeader(partition, offset));
        });
  }

  /** A late batch can lie below the position too, so it takes only one that a head follows. */
  private long lastOffsetUpTo(long pos, int shard) {
    return new NewestBatches(brokerClients, topics)
        .withOffsets(shard)
        .dropWhile(stored -> reach(stored).filter(to -> to >= pos).isEmpty())
        .filter(stored -> reach(stored).filter(to -> to <= pos).isPresent())
        .mapToLong(Journaled::offset)
        .findFirst()
        .orElse(0);
  }

  private static Optional<Long> reach(Journaled stored) {
    return BatchParser.parseIfIntact(stored.batch()).map(batch -> batch.to().pos());
  }

  boolean areAsLeftBy(StoredAppends writer) {
    return !any(
        (fetches, partition) -> !writer.explains(partition.partition(), fetches.end(partition)));
  }

  private boolean exists() {
    return topics.exists(topics.names().of(Topic.JOURNAL));
  }

  private boolean any(BiPredicate<Fetches, TopicPartition> test) {
    return IntStream.range(0, topics.shards()).anyMatch(shard -> test(shard, test));
  }

  private boolean test(int shard, BiPredicate<Fetches, TopicPartition> test) {
    TopicPartition partition = topics.names().partition(Topic.JOURNAL, shard);
    return brokerClients.fetch(fetches -> test.test(fetches, partition), topics::createFixed);
  }
}
