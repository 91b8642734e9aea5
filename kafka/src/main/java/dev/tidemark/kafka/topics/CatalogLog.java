package dev.tidemark.kafka.topics;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.kafka.protocol.connection.TopicMetadata;
import dev.tidemark.kafka.topics.CatalogReceipts.Receipt;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * Appends to the catalog's log, and notices when that has lost records. For one thread at a time.
 */
final class CatalogLog {
  private final BrokerClientPool brokerClients;
  private final Topics topics;
  private final TopicPartition partition;
  private final CatalogReader reader;
  private final CatalogReceipts receipts;

  /** The receipts for records that the log no longer has. */
  private List<Receipt> unmatched = List.of();

  /** The highest reach that this node knows of. Negative in a command, which only follows nodes. */
  private long expectedReach = -1;

  CatalogLog(BrokerClientPool brokerClients, Topics topics, CatalogReader reader) {
    this.brokerClients = brokerClients;
    this.topics = topics;
    this.reader = reader;
    partition = topics.names().partition(Topic.CATALOG, 0);
    receipts = new CatalogReceipts(brokerClients, topics);
  }

  void expect(long reach) {
    expectedReach = Math.max(expectedReach, reach);
  }

  /** Deletes what the latest snapshot has replaced. */
  void trim() {
    topics.trim(Map.of(partition, reader.snapshotOffset()));
  }

  /** Records that are lost count too. */
  int highestEpoch() {
    return unmatched.stream().mapToInt(Receipt::epoch).reduce(reader.epoch(), Math::max);
  }

  /** Tables placed anew, perhaps in other shards, would give old ids to new rows. */
  CatalogState catchUp() {
    if (isLost()) {
      throw new PipelineException(KafkaCatalog.LOSS.sentence());
    }
    require(() -> reader.reach() >= expectedReach, Catalog.epochOf(expectedReach));
    if (expectedReach >= 0) {
      expectedReach = Math.max(expectedReach, reader.reach());
    }
    return reader.state();
  }

  void append(CatalogRecord record) {
    Slice value = record.encode();
    long offset = write(value);
    catchUp();
    receipts.add(new Receipt(topicId(), offset, CatalogReceipts.checksum(value), reader.epoch()));
  }

  /** Differs after anything that can have cost the log its end. Empty where Kafka does not say. */
  Optional<String> leadership() {
    return brokerClients
        .use(on -> {
          on.confirmLeaders(List.of(partition));
          return on.leaderEpoch(partition);
        })
        .map(epoch -> topicId() + "/" + epoch);
  }

  boolean hasGoneBack() {
    return isLost() && !reader.lacksBeginning();
  }

  boolean isLost() {
    // First, so that each receipt's record was in the log before it is read.
    List<Receipt> latest = receipts.latest();
    reader.readOn();
    unmatched = latest.stream().filter(reader::lacks).filter(this::isGone).toList();
    return reader.lacksBeginning() || !unmatched.isEmpty();
  }

  /**
   * Throws unless the log is {@code whole}. Receipts go back with the catalog when all of Kafka
   * does, so this leaves one that no record matches. It writes first, as a deposed leader would
   * only seem to lack the end.
   */
  void require(BooleanSupplier whole, int epoch) {
    if (whole.getAsBoolean()) {
      return;
    }
    long offset = write(new CatalogRecord(null, List.of(), Map.of(), null, null).encode());
    reader.readOn();
    if (reader.basis() < offset) {
      throw new PipelineException("a broker that is behind answered for " + partition);
    }
    if (!whole.getAsBoolean()) {
      receipts.add(new Receipt(topicId(), offset, -1, epoch));
      throw new PipelineException(KafkaCatalog.LOSS.sentence());
    }
  }

  /** Only the true leader can say so. Offsets mean nothing in a topic that was made again. */
  private boolean isGone(Receipt receipt) {
    return receipt.topicId().equals(topicId())
        && topics.fromLeader(
            partition,
            fetches -> {
              Optional<Slice> found = fetches.at(partition, receipt.offset());
              if (found.isPresent()
                  && CatalogReceipts.checksum(found.get()) == receipt.checksum()) {
                throw new PipelineException("a broker that is behind answered for " + partition);
              }
              return receipt.offset() >= fetches.start(partition);
            });
  }

  private String topicId() {
    return brokerClients
        .use(on -> TopicMetadata.id(on, partition.topic(), 1))
        .orElse(Uuid.ZERO_UUID)
        .toString();
  }

  private long write(Slice value) {
    return brokerClients.append(
        partition, EncodedBatch.of(value), Topics.failsAsMissing(partition));
  }
}
