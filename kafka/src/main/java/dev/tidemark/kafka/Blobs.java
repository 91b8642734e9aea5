package dev.tidemark.kafka;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.protocol.batch.BatchBuilder;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.ForeignRecords;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.model.blob.Blob;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * The topic of blobs, which is made when the first is met. A piece is stored before any record can
 * refer to it. Its key says what it holds, so it does no harm if it is stored again, or for
 * nothing. Safe to share between threads.
 */
public final class Blobs {
  /** A blob, and the table that it was stored for. */
  public record Stored(String table, String sha256) {}

  private final Clients clients;
  private final Topics topics;
  private final CommittedReads reads;
  private final TopicPartition partition;
  private volatile boolean made;

  Blobs(Clients clients, Topics topics, CommittedReads reads) {
    this.clients = clients;
    this.topics = topics;
    this.reads = reads.skippingDeleted();
    partition = new TopicPartition(topics.names().blobs(), 0);
  }

  /** Those of which the topic does not have every piece, in order. */
  public Set<Blob> missing(Set<Blob> wanted) {
    Map<String, Blob> awaited = new HashMap<>();
    wanted.forEach(blob -> awaited.put(key(blob, 0), blob));
    if (!wanted.isEmpty()) {
      forEach(record -> {
        String key = record.key() == null ? "" : Slice.of(record.key()).text();
        Blob blob = awaited.remove(key);
        if (blob != null) {
          int next = Integer.parseInt(key.substring(key.indexOf(':') + 1)) + 1;
          if (next < blob.pieces()) {
            awaited.put(key(blob, next), blob);
          }
        }
      });
    }
    return awaited.values().stream().collect(Collectors.toSet());
  }

  /** For each blob, the offsets of its first and its last piece. */
  Map<Stored, LongSummaryStatistics> offsets() {
    Map<Stored, LongSummaryStatistics> offsets = new HashMap<>();
    forEach(record -> {
      if (ForeignRecords.isOwn(record)) {
        offsets
            .computeIfAbsent(stored(record), _ -> new LongSummaryStatistics())
            .accept(record.offset());
      }
    });
    return offsets;
  }

  private static Stored stored(ConsumerRecord<byte[], byte[]> piece) {
    String key = Slice.of(piece.key()).text();
    return new Stored(Headers.text(piece, Headers.TABLE), key.substring(0, key.indexOf(':')));
  }

  private void forEach(Consumer<ConsumerRecord<byte[], byte[]>> visitor) {
    if (topics.exists(partition.topic())) {
      reads.all(partition, visitor);
    }
  }

  /** Returns once Kafka has it. */
  public void store(Blob.Piece piece) {
    append(piece.table().toString(), Slice.utf8(key(piece.blob(), piece.index())), piece.bytes());
  }

  /** Appends these blobs' pieces again, so that the topic's beginning may go. */
  void carryOver(Set<Stored> kept) {
    if (!kept.isEmpty()) {
      forEach(record -> {
        if (ForeignRecords.isOwn(record) && kept.contains(stored(record))) {
          append(stored(record).table(), Slice.of(record.key()), Slice.of(record.value()));
        }
      });
    }
  }

  private void append(String table, Slice key, Slice bytes) {
    if (!made) {
      topics.createBlobs();
      made = true;
    }
    BatchBuilder batch = new BatchBuilder(clients.settings().compression(), bytes.length());
    batch.header(Headers.TABLE, Slice.utf8(table));
    // It belongs to no position, but this header is what marks a record as Tidemark's.
    batch.header(Headers.POS, 0);
    batch.add(key, bytes);
    clients.brokerClients().append(partition, batch.build(), topics::createBlobs);
  }

  private static String key(Blob blob, int index) {
    return blob.sha256() + ":" + index;
  }
}
