package dev.tidemark.kafka.shard;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.protocol.read.StoredBatch;
import dev.tidemark.merge.delivery.Attempt;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Manifest;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.delivery.Scan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Finds the transactions in a shard's {@link Checkpoints} that Kafka may have torn. */
final class AttemptScan implements Scan {
  private final long end;
  private final List<Attempt> attempts = new ArrayList<>();

  /** Each producer's latest value of each key, since its last marker. */
  private final Map<Long, Map<Slice, Slice>> open = new HashMap<>();

  private Optional<Manifest> committed = Optional.empty();

  AttemptScan(long end) {
    this.end = end;
  }

  /** That of the last commit, unless an upgrade has made that. */
  Optional<Manifest> committed() {
    return committed;
  }

  List<Attempt> attempts() {
    return attempts;
  }

  void take(StoredBatch batch) {
    batch.forEach(record -> {
      Slice key = record.key();
      Slice value = record.value();
      if (key != null && value != null) {
        take(batch.producer().id(), key, value);
      }
    });
  }

  private void take(long producerId, Slice key, Slice value) {
    if (key.equals(Checkpoints.INTENT)) {
      Set<Destination> intents = Checkpoints.intents(value);
      attempts.replaceAll(attempt -> attempt.withIntents(intents));
    } else {
      open.computeIfAbsent(producerId, _ -> new HashMap<>()).put(key, value);
    }
  }

  @Override
  public long from() {
    return 0;
  }

  @Override
  public void marker(long offset, long producerId, boolean commits) {
    Map<Slice, Slice> records = open.getOrDefault(producerId, Map.of());
    open.remove(producerId);
    Slice offsets = records.get(Checkpoints.OFFSETS);
    Slice manifest = records.get(Checkpoints.MANIFEST);
    Slice place = records.get(Checkpoints.PLACE);
    if (offsets != null && manifest != null && place != null) {
      new Attempt(
              Manifest.decode(manifest),
              Offsets.decode(offsets),
              place,
              records.get(Checkpoints.STATE),
              commits)
          .addTo(attempts);
      committed = commits ? Optional.of(attempts.getLast().manifest()) : committed;
    } else if (offsets != null && commits) {
      attempts.clear();
      committed = Optional.empty();
    }
  }

  @Override
  public boolean isDone(long offset) {
    return offset >= end;
  }
}
