package dev.tidemark.client;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Adds up the progress topic, whose partitions may begin, or go on after a trim, with partial
 * reports.
 */
final class Progress {
  private final Selection selection;
  private final List<Shard> shards;

  private static final class Shard {
    Map<LaneId, Claim> claims = new HashMap<>();
    boolean whole;
    int epoch = -1;
    long epochSeenPos;
    long pos;
    long commitMicros;
  }

  Progress(int shardCount, Selection selection) {
    this.selection = selection;
    shards = IntStream.range(0, shardCount).mapToObj(unused -> new Shard()).toList();
  }

  void add(int index, byte[] value) {
    Json report = Json.versioned(value, "a progress report");
    Shard shard = shards.get(index);
    boolean full = report.flag("full");
    int epoch = (int) report.number("epoch");
    boolean opensEpoch = epoch != shard.epoch;
    shard.whole = full || (shard.whole && !opensEpoch);
    if (!shard.whole) {
      return;
    }
    shard.pos = report.number("pos");
    shard.commitMicros = report.number("ts");
    Map<LaneId, Claim> earlier = opensEpoch ? Map.of() : shard.claims;
    if (opensEpoch) {
      shard.epoch = epoch;
      shard.epochSeenPos = shard.pos;
    }
    if (full) {
      shard.claims = new HashMap<>();
    }
    for (Json lane : report.objects("lanes")) {
      LaneId id = new LaneId(lane.text("table"), (int) lane.number("lane"));
      if (selection.includes(id.table())) {
        shard.claims.put(id, Claim.of(id, lane, shard.pos, opensEpoch, earlier.get(id)));
      }
    }
  }

  /** Reports were missed. What was known stays true of its own position. */
  void trimmed(int index) {
    shards.get(index).whole = false;
  }

  /** The furthest place that all the selected tables have reached, if there is one. */
  Optional<Target> target() {
    List<Claim> claims = shards.stream().flatMap(shard -> shard.claims.values().stream()).toList();
    Set<Integer> needed = neededShards(claims);
    List<Shard> counted = needed.stream().map(shards::get).toList();
    Shard last = Collections.min(counted, Comparator.comparingLong(shard -> shard.pos));
    // Below a shard's first report, its settled records could not be told from later ones.
    if (counted.stream()
        .anyMatch(shard ->
            shard.epoch < 0 || shard.epoch != last.epoch || shard.epochSeenPos > last.pos)) {
      return Optional.empty();
    }
    return Optional.of(
        new Target(new Place(last.epoch, last.pos), last.commitMicros, needed, claims));
  }

  /** A table that is not placed yet may turn up in any shard. */
  private Set<Integer> neededShards(List<Claim> claims) {
    long placed = claims.stream().map(claim -> claim.id().table()).distinct().count();
    return selection.tables().isEmpty() || placed < selection.tables().size()
        ? IntStream.range(0, shards.size()).boxed().collect(Collectors.toSet())
        : claims.stream().flatMap(claim -> claim.shards().stream()).collect(Collectors.toSet());
  }
}
