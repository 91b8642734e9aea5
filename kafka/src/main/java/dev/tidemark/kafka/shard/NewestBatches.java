package dev.tidemark.kafka.shard;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.BatchParts;
import dev.tidemark.follow.journal.Journaled;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.kafka.protocol.connection.Fetches.Fetched;
import dev.tidemark.kafka.topics.Topics;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** Reads the journal backwards. */
public record NewestBatches(BrokerClientPool brokerClients, Topics topics) {
  /** Each is fetched when it is asked for. */
  public Stream<Slice> of(int shard) {
    return withOffsets(shard).map(Journaled::batch);
  }

  Stream<Journaled> withOffsets(int shard) {
    TopicPartition partition = topics.names().partition(Topic.JOURNAL, shard);
    return Stream.iterate(
            brokerClients.fetch(fetches -> fetches.last(partition), topics::createFixed),
            Optional::isPresent,
            later -> before(partition, later.orElseThrow().offset()))
        .flatMap(record -> endingWith(partition, record.orElseThrow()).stream());
  }

  private Optional<Journaled> endingWith(TopicPartition partition, Fetched last) {
    BatchParts parts = new BatchParts();
    long first = last.offset() + 1 - BatchParts.endingWith(last.key());
    for (long offset = Math.max(0, first); offset < last.offset(); offset++) {
      var _ = before(partition, offset + 1).flatMap(one -> parts.join(one.journaled()));
    }
    return parts.join(last.journaled());
  }

  private Optional<Fetched> before(TopicPartition partition, long offset) {
    return brokerClients.fetch(fetches -> fetches.before(partition, offset), topics::createFixed);
  }
}
