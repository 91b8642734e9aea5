package dev.tidemark.kafka.shard;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.read.StoredBatch;
import dev.tidemark.merge.delivery.Attempt;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Manifest;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.delivery.Scan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/**
 * A new owner's read of its shard's {@link Checkpoints}: the last commit, and the transactions that
 * Kafka may have torn. A transaction ends with its offsets. A marker before those is a late copy of
 * an earlier one, so the place that it commits does not count.
 */
final class CheckpointScan implements Scan {
  /**
   * The latest value of each key in a transaction, with a partial state after its whole one.
   *
   * @param isFirst whether its producer has written nothing before, not even a claim
   */
  private record Open(Manifest.Producer producer, boolean isFirst, Map<Slice, Slice> records) {}

  private final long end;
  private final Checkpoints.Latest latest = new Checkpoints.Latest();
  private final List<Attempt> attempts = new ArrayList<>();
  private final Map<Long, Open> open = new HashMap<>();
  private final Set<Slice> claims = new HashSet<>();
  private final Set<Manifest.Producer> writers = new HashSet<>();
  private Optional<Manifest.Producer> owner = Optional.empty();
  private int leaderEpoch;
  private OptionalInt committedUnder = OptionalInt.empty();
  private boolean endsWithCommit;
  private long storedMillis;
  private long committedMillis;

  CheckpointScan(long end) {
    this.end = end;
  }

  Optional<Checkpoints.Found> found() {
    return latest.found();
  }

  List<Attempt> attempts() {
    return attempts;
  }

  /** All that have a record here, whether committed or not. */
  Set<Manifest.Producer> writers() {
    return writers;
  }

  /** The first producer whose committed records all lie below the saved offsets. */
  Optional<Manifest.Producer> owner() {
    return owner;
  }

  /** Whether one leader has stored the last commit and all after it, so that none is lost. */
  boolean hasKeptItsLeader() {
    return committedUnder.equals(OptionalInt.of(leaderEpoch));
  }

  /** The time from the last commit to the last batch, which is the new owner's claim. */
  Duration outage() {
    return Duration.ofMillis(storedMillis - committedMillis);
  }

  /** Whether the transaction after the last commit was about to write to all of these. */
  boolean intends(Set<Destination> partitions) {
    return latest.intends(partitions);
  }

  /**
   * A leader that has been replaced still answers reads, from its old copy, but can acknowledge no
   * write. So an owner believes only records among which it finds its claim.
   */
  void require(Slice claim) {
    if (!claims.contains(claim)) {
      throw new PipelineException("a broker that is behind answered for a shard's checkpoints");
    }
  }

  void take(StoredBatch batch) {
    leaderEpoch = batch.leaderEpoch();
    storedMillis = batch.storedMillis();
    writers.add(batch.producer());
    endsWithCommit = false;
    batch.forEach(record -> {
      Slice key = record.key();
      Slice value = record.value();
      if (key != null && value != null) {
        take(batch.producer(), batch.firstSequence() == 0, key, value);
      }
    });
  }

  void take(Manifest.Producer producer, boolean isFirst, Slice key, Slice value) {
    if (key.equals(Checkpoints.CLAIM)) {
      claims.add(value);
    } else if (key.equals(Checkpoints.INTENT)) {
      Set<Destination> intents = Checkpoints.intents(value);
      latest.intend(intents);
      attempts.replaceAll(attempt -> attempt.withIntents(intents));
    } else if (producer.equals(Manifest.Producer.NONE)) {
      latest.take(key, value);
    } else {
      open.values()
          .removeIf(
              one -> one.producer().id() == producer.id() && !one.producer().equals(producer));
      Open transaction =
          open.computeIfAbsent(
              producer.id(), _ -> new Open(producer, isFirst, new LinkedHashMap<>()));
      Checkpoints.keepLatest(transaction.records(), key, value);
    }
  }

  @Override
  public long from() {
    return 0;
  }

  @Override
  public void marker(long offset, long producerId, boolean commits) {
    Open ended = open.get(producerId);
    if (ended != null && Checkpoints.isWhole(ended.records())) {
      open.remove(producerId);
      Optional<Attempt> attempt = attempt(ended.records(), commits);
      if (commits) {
        commit(ended, attempt.isPresent());
      }
      attempt.ifPresent(one -> one.addTo(attempts));
    } else if (endsWithCommit && !commits) {
      // Its records may have been aborted, so they are no more beyond doubt than a later write.
      attempts.replaceAll(Attempt::alsoAborted);
      latest.intend(attempts.getLast().manifest().parts().keySet());
    }
  }

  @Override
  public boolean isDone(long offset) {
    return offset >= end;
  }

  private void commit(Open ended, boolean hasManifest) {
    ended.records().forEach(latest::take);
    attempts.clear();
    endsWithCommit = hasManifest;
    committedMillis = storedMillis;
    committedUnder = hasManifest ? OptionalInt.of(leaderEpoch) : OptionalInt.empty();
    // An upgrade writes no claim and no manifest, and saves no offsets for its own records.
    Manifest.Producer producer = ended.producer();
    boolean isUpgrade = ended.isFirst() && !hasManifest;
    owner =
        Optional.of(
            isUpgrade ? new Manifest.Producer(producer.id(), producer.epoch() + 1) : producer);
  }

  private static Optional<Attempt> attempt(Map<Slice, Slice> records, boolean commits) {
    return Optional.ofNullable(records.get(Checkpoints.MANIFEST))
        .filter(_ -> records.containsKey(Checkpoints.PLACE))
        .map(manifest ->
            new Attempt(
                Manifest.decode(manifest),
                Offsets.decode(requireNonNull(records.get(Checkpoints.OFFSETS))),
                requireNonNull(records.get(Checkpoints.PLACE)),
                Checkpoints.stateIn(records),
                commits ? Attempt.Markers.COMMIT : Attempt.Markers.ABORT));
  }
}
