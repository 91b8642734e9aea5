package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.source.Session;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Stops the tables that have too much parked, so that a refusing topic cannot fill Kafka's disks.
 */
final class OverflowWatch {
  private final Session session;
  private final ProgressView progress;
  private final int shards;

  /** The marks of the last look, with the bytes that called for each. */
  private Map<Mark, Long> written = Map.of();

  OverflowWatch(Session session, ProgressView progress, int shards) {
    this.session = session;
    this.progress = progress;
    this.shards = shards;
  }

  /** A mark is written again only if its lane has changed since. */
  void step() {
    Map<Mark, Long> due = new LinkedHashMap<>();
    IntStream.range(0, shards)
        .boxed()
        .flatMap(shard -> progress.shard(shard).stream())
        .flatMap(report -> report.lanes().stream())
        .forEach(lane -> {
          LaneProgress.Parked parked = lane.parked();
          if (parked != null && parked.bytes() > Mark.Overflow.BYTES) {
            due.merge(
                new Mark.Overflow(lane.placement(), lane.generation()), parked.bytes(), Long::sum);
          }
        });
    List<byte[]> marks =
        due.entrySet().stream()
            .filter(one -> !written.entrySet().contains(one))
            .map(one -> one.getKey().encode())
            .toList();
    if (!marks.isEmpty()) {
      session.mark(marks);
    }
    written = due;
  }
}
