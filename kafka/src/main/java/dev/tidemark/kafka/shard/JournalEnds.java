package dev.tidemark.kafka.shard;

import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.kafka.protocol.connection.Fetches;
import dev.tidemark.kafka.topics.Topics;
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
    return !exists() || any(Fetches::mayHaveNewLeader);
  }

  /** A restore gives every partition a new one. */
  boolean hasKeptALeader() {
    return any((fetches, partition) -> !fetches.mayHaveNewLeader(partition));
  }

  boolean areAsLeftBy(StoredAppends writer) {
    return !any(
        (fetches, partition) -> !writer.explains(partition.partition(), fetches.end(partition)));
  }

  private boolean exists() {
    return topics.exists(topics.names().of(Topic.JOURNAL));
  }

  private boolean any(BiPredicate<Fetches, TopicPartition> test) {
    return IntStream.range(0, topics.shards())
        .mapToObj(shard -> topics.names().partition(Topic.JOURNAL, shard))
        .anyMatch(
            one -> brokerClients.fetch(fetches -> test.test(fetches, one), topics::createFixed));
  }
}
