package dev.tidemark.kafka.shard;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.kafka.protocol.batch.LooseRecord;
import dev.tidemark.kafka.protocol.connection.Destinations;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.merge.delivery.Track;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.jspecify.annotations.Nullable;

/** Tells how far a table has come by its topic alone, for a shard that has lost its history. */
public record TrackEnds(Topics topics, CommittedReads reads) {
  /**
   * Whether the track's records end below the seq that a report at this position has counted. They
   * do not if none is left, or if the partition has gone on beyond that report.
   */
  public boolean endBelow(Track track, long seq, long pos) {
    return last(track, record -> isOf(track, record) || record.number(Headers.POS) > pos)
        .filter(record -> isOf(track, record) && record.number(Headers.SEQ) < seq)
        .isPresent();
  }

  Optional<LooseRecord> of(Track track) {
    return last(track, record -> isOf(track, record));
  }

  /** A topic that is denied shows nothing, and must not hold up the other tables. */
  private Optional<LooseRecord> last(Track track, Predicate<LooseRecord> wanted) {
    try {
      return search(track, wanted);
    } catch (PipelineException e) {
      if (e.getCause() instanceof TopicAuthorizationException) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** The partition may be long and hold other tables, so it reads ever more of its end. */
  private Optional<LooseRecord> search(Track track, Predicate<LooseRecord> wanted) {
    TopicPartition partition = Destinations.partition(track.to());
    var topic = topics.maker().visible(List.of(partition.topic())).get(partition.topic());
    if (topic == null || topic.partitions().size() <= partition.partition()) {
      return Optional.empty();
    }
    Topics.Extent extent = topics.extent(partition);
    AtomicReference<@Nullable LooseRecord> last = new AtomicReference<>();
    for (long from = extent.end(); last.get() == null && from > extent.start(); ) {
      from -= 2 + 7 * (extent.end() - from);
      reads
          .skippingDeleted()
          .committed(
              partition,
              Math.max(from, extent.start()),
              record -> {
                if (!Headers.text(record, Headers.TABLE).isEmpty()) {
                  Optional.of(LooseRecord.of(record)).filter(wanted).ifPresent(last::set);
                }
                return true;
              });
    }
    return Optional.ofNullable(last.get());
  }

  private static boolean isOf(Track track, LooseRecord record) {
    return record.table().equals(track.table());
  }
}
