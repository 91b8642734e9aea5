package dev.tidemark.kafka.shard;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.kafka.protocol.batch.LooseRecord;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.merge.delivery.Backlog;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.delivery.Outlet.Item;
import dev.tidemark.merge.delivery.Track;
import dev.tidemark.output.debezium.DebeziumCodec;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds the backlogs of some tracks for a shard that starts blank, and so may have no checkpoint.
 *
 * <p>The partition of parked records can still hold some that were delivered, or that a fresh copy
 * has given up. So a backlog begins above the reported seq, above the last record in its topic, and
 * with the latest fresh copy.
 */
final class ParkedSalvage {
  private static final String REASON = "its topic had refused a record before the new epoch";

  /** A record's place in its track. */
  private record Id(long seq, long part) {
    static final Id NONE = new Id(0, 0);

    static Id of(LooseRecord record) {
      return new Id(record.number(Headers.SEQ), record.number(DebeziumCodec.PART));
    }

    boolean follows(Id other) {
      return seq == other.seq ? part > other.part : seq > other.seq;
    }
  }

  private final Topics topics;
  private final CommittedReads reads;
  private final Map<Track, Long> reportedSeqs;
  private final Map<Track, Id> delivered = new HashMap<>();
  private final Map<Track, Long> freshSeqs = new HashMap<>();
  private final SortedMap<Track, Backlog> backlogs = new TreeMap<>();
  private final SortedMap<Long, Long> strays = new TreeMap<>();
  private ParkedRecords pieces = new ParkedRecords(/* readBytes= */ 0);

  /** It looks only for the tracks that have {@code reportedSeqs}. */
  ParkedSalvage(Topics topics, CommittedReads reads, Map<Track, Long> reportedSeqs) {
    this.topics = topics;
    this.reads = reads.skippingDeleted();
    this.reportedSeqs = reportedSeqs;
  }

  /** Returns offsets that have only those backlogs. */
  Offsets find(int shard) {
    if (!reportedSeqs.isEmpty()) {
      recallStrays(topics.names().partition(Topic.CHECKPOINTS, shard));
      try {
        reads.all(topics.names().partition(Topic.PARKED, shard), this::accept);
      } finally {
        LargeRowLock.giveBack();
      }
    }
    return new Offsets(new TreeMap<>(), backlogs, strays);
  }

  private void recallStrays(TopicPartition checkpoints) {
    try {
      Checkpoints.read(reads, checkpoints)
          .map(Checkpoints.Found::offsets)
          .ifPresent(saved -> strays.putAll(saved.strays()));
    } catch (DamagedDataException e) {
      // A blank start is the remedy for that, so it must not be held up.
    }
  }

  private void accept(ConsumerRecord<byte[], byte[]> piece) {
    Map.Entry<Long, Long> stray = strays.headMap(piece.offset() + 1).lastEntry();
    if (stray != null && piece.offset() < stray.getValue()) {
      return;
    }
    try {
      var _ = pieces.add(piece.offset(), piece.key(), piece.value());
    } catch (DamagedDataException e) {
      // Its first pieces have been deleted.
    }
    if (piece.key() == null) {
      pieces.items().forEach(this::count);
      pieces = new ParkedRecords(/* readBytes= */ 0);
    }
  }

  private void count(Item<LooseRecord> item) {
    Track track = item.track();
    Id id = Id.of(item.record());
    if (id.seq() <= reportedSeqs.getOrDefault(track, Long.MAX_VALUE)
        || !id.follows(delivered.computeIfAbsent(track, this::lastInItsTopic))) {
      return;
    }
    long freshSeq = item.record().number(Headers.FRESH_SEQ);
    if (freshSeq > freshSeqs.getOrDefault(track, 0L)) {
      freshSeqs.put(track, freshSeq);
      backlogs.remove(track);
    }
    backlogs.merge(
        track,
        new Backlog(item.offset(), item.next(), item.bytes(), REASON),
        (first, next) ->
            new Backlog(first.from(), next.end(), first.bytes() + next.bytes(), REASON));
  }

  private Id lastInItsTopic(Track track) {
    return new TrackEnds(topics, reads).of(track).map(Id::of).orElse(Id.NONE);
  }
}
