package dev.tidemark.kafka.topics;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.kafka.protocol.connection.Fetches;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.apache.kafka.common.TopicPartition;

/**
 * Notes each record of the catalog in a second partition, before its writer acts on it. A log that
 * has lost its end looks like one that never went further, so only another can tell. For one thread
 * at a time.
 */
final class CatalogReceipts {
  private static final int VERSION = 1;

  /** Writers race, so the last receipt need not be for the last record. */
  private static final int KEPT = 32;

  private static final int FETCH_BYTES = 64 << 10;

  /**
   * The catalog's topic with this id has had a record with this checksum at this offset.
   *
   * @param epoch the pipeline's, after that record. A rebuilt catalog has a later one.
   */
  record Receipt(String topicId, long offset, long checksum, int epoch) {
    Slice encode() {
      return Slice.of(Envelope.sealJson(VERSION, this));
    }

    static Receipt decode(Slice bytes) {
      return Envelope.openJson("a receipt of the catalog", VERSION, bytes, Receipt.class);
    }
  }

  private final BrokerClientPool brokerClients;
  private final Topics topics;
  private final TopicPartition partition;
  private List<Receipt> latest = List.of();
  private long latestEnd;

  CatalogReceipts(BrokerClientPool brokerClients, Topics topics) {
    this.brokerClients = brokerClients;
    this.topics = topics;
    partition = topics.names().partition(Topic.RECEIPTS, 0);
  }

  static long checksum(Slice record) {
    CRC32C crc = new CRC32C();
    crc.update(record.array(), record.offset(), record.length());
    return crc.getValue();
  }

  void add(Receipt receipt) {
    EncodedBatch batch = EncodedBatch.of(receipt.encode());
    long offset = brokerClients.append(partition, batch, topics::createFixed);
    if (offset % KEPT == 0) {
      topics.trim(Map.of(partition, offset - KEPT));
    }
  }

  /**
   * From the true leader, so they also expose a deposed leader of the catalog. None if the topic is
   * missing, as it is until a node of this release has started.
   */
  List<Receipt> latest() {
    return brokerClients.use(on -> {
      if (on.existing(List.of(partition)).isEmpty()) {
        return List.of();
      }
      Fetches fetches = new Fetches(on, Topics.failsAsMissing(partition));
      long end = fetches.end(partition);
      if (end != latestEnd) {
        long from = Math.max(fetches.start(partition), end - KEPT);
        latest =
            fetches.from(partition, from, FETCH_BYTES).stream()
                .map(Fetches.Fetched::value)
                .filter(Envelope::isIntact)
                .map(Receipt::decode)
                .toList();
        latestEnd = end;
      }
      return latest;
    });
  }
}
