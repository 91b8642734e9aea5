package dev.tidemark.recovery;

import dev.tidemark.merge.delivery.Track;
import dev.tidemark.merge.merger.Debt;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ShardProgress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the tracks of the tables that a new epoch leaves as they are. Nothing reads those tables
 * again, so their parked records are the only copy, and must still be delivered.
 */
final class LeftTracks {
  private LeftTracks() {}

  /**
   * Returns each with the seq up to which a report has counted its records as delivered.
   *
   * @param endings the last reports of all lanes that have ended
   * @param debts those of the report's shard
   */
  static Map<Track, Long> of(ShardProgress report, List<ShardProgress> endings, List<Debt> debts) {
    Set<String> owing =
        debts.stream().map(debt -> debt.capture().name().toString()).collect(Collectors.toSet());
    Map<Track, Long> whole = new HashMap<>();
    Map<Track, Long> parked = new HashMap<>();
    Stream.concat(endings.stream().filter(one -> one.shard() == report.shard()), Stream.of(report))
        .flatMap(one -> one.lanes().stream())
        .forEach(lane ->
            seqs(lane)
                .forEach((track, seq) ->
                    (lane.parked() == null ? whole : parked).merge(track, seq, Math::max)));
    // A later table of the name counts from above the records that are parked.
    whole.putAll(parked);
    whole.keySet().removeIf(track -> owing.contains(track.table()));
    return whole;
  }

  private static Map<Track, Long> seqs(LaneProgress lane) {
    Map<Track, Long> seqs = new HashMap<>();
    seqs.put(Track.of(lane.placement(), lane.lane()), lane.seq());
    lane.eventsPlacement().ifPresent(events -> seqs.put(Track.of(events, 0), lane.earlySeq()));
    return seqs;
  }
}
