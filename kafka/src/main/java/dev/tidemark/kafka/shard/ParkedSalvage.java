package dev.tidemark.kafka.shard;

import static java.util.Objects.requireNonNullElse;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.kafka.protocol.batch.LooseRecord;
import dev.tidemark.kafka.protocol.connection.Destinations;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.merge.delivery.Backlog;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.delivery.Outlet.Item;
import dev.tidemark.merge.delivery.Track;
import dev.tidemark.output.debezium.DebeziumCodec;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds backlogs without a checkpoint. A track's records are in the order of their seqs, so those
 * that are still to be delivered lie above the last one that its topic has, or a report has
 * counted.
 */
final class ParkedSalvage {
  private static final String REASON = "its topic had refused a record before the new epoch";

  private record Id(long seq, long part) {
    static Id of(LooseRecord record) {
      return new Id(number(record, Headers.SEQ), number(record, DebeziumCodec.PART));
    }

    boolean follows(Id other) {
      return seq == other.seq ? part > other.part : seq > other.seq;
    }
  }

  private final Topics topics;
  private final CommittedReads reads;
  private final Map<Track, Long> reportedSeqs;
  private final Map<Track, Id> delivered = new HashMap<>();
  private final SortedMap<Track, Backlog> backlogs = new TreeMap<>();
  private final SortedMap<Long, Long> strays = new TreeMap<>();
  private ParkedRecords pieces = new ParkedRecords();

  /** It looks only for the tracks that have {@code reportedSeqs}. */
  ParkedSalvage(Topics topics, CommittedReads reads, Map<Track, Long> reportedSeqs) {
    this.topics = topics;
    this.reads = reads.skippingDeleted();
    this.reportedSeqs = reportedSeqs;
  }

  Offsets backlogsIn(TopicPartition parked) {
    if (!reportedSeqs.isEmpty()) {
      recallStrays(topics.names().partition(Topic.CHECKPOINTS, parked.partition()));
      reads.all(parked, this::accept);
    }
    return new Offsets(new TreeMap<>(), backlogs, strays);
  }

  private void recallStrays(TopicPartition checkpoints) {
    try {
      Optional.of(checkpoints)
          .filter(one -> topics.exists(one.topic()))
          .flatMap(one -> Checkpoints.read(reads, one))
          .map(Checkpoints.Found::offsets)
          .ifPresent(saved -> strays.putAll(saved.strays()));
    } catch (DamagedDataException e) {
      // A new epoch is the remedy for that, so it must not be held up.
    }
  }

  private void accept(ConsumerRecord<byte[], byte[]> piece) {
    if (strays.headMap(piece.offset() + 1).values().stream()
        .anyMatch(end -> piece.offset() < end)) {
      return;
    }
    try {
      var _ = pieces.add(piece.offset(), piece.key(), piece.value());
    } catch (DamagedDataException e) {
      // Kafka has lost its first pieces, and a new epoch is the remedy for a loss.
    }
    if (piece.key() == null) {
      pieces.items().forEach(this::count);
      pieces = new ParkedRecords();
    }
  }

  private void count(Item<LooseRecord> item) {
    Id id = Id.of(item.record());
    if (id.seq() > reportedSeqs.getOrDefault(item.track(), Long.MAX_VALUE)
        && id.follows(delivered.computeIfAbsent(item.track(), this::lastInItsTopic))) {
      backlogs.merge(
          item.track(),
          new Backlog(item.offset(), item.next(), item.bytes(), REASON),
          (first, next) ->
              new Backlog(first.from(), next.end(), first.bytes() + next.bytes(), REASON));
    }
  }

  /** The partition may be long, so it reads ever more of its end. */
  private Id lastInItsTopic(Track track) {
    TopicPartition partition = Destinations.partition(track.to());
    Topics.Extent extent =
        topics.exists(partition.topic()) ? topics.extent(partition) : new Topics.Extent(0, 0);
    AtomicReference<@Nullable Id> last = new AtomicReference<>();
    for (long from = extent.end(); last.get() == null && from > extent.start(); ) {
      from -= 1 + 7 * (extent.end() - from);
      reads.committed(
          partition,
          from,
          record -> {
            if (Headers.text(record, Headers.TABLE).equals(track.table())) {
              last.set(Id.of(LooseRecord.of(record)));
            }
            return true;
          });
    }
    return requireNonNullElse(last.get(), new Id(0, 0));
  }

  private static long number(LooseRecord record, Slice name) {
    return record.headers().stream()
        .filter(header -> header.getKey().equals(name))
        .mapToLong(header -> Long.parseLong(header.getValue().text()))
        .findFirst()
        .orElse(0);
  }
}
