package dev.tidemark.cluster.coordinator;

import dev.tidemark.cluster.Headroom;
import dev.tidemark.source.Protection.OpenWrite;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Turns the source's room for log into time, and notices a transaction that stays open. */
final class HeadroomGauge {
  /** The rate is the mean over this long, so that a short burst of writes raises no alarm. */
  private static final long SPAN_MILLIS = 300_000;

  /** A shorter span gives no rate, and a younger transaction is not named. */
  private static final long LEAST_MILLIS = 5_000;

  private record Sample(long millis, long pos) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private long oldestTxid;
  private long oldestSinceMillis;

  /** {@code pos} is where the log ends, in bytes. */
  Headroom read(long nowMillis, long pos, long bytes, Optional<OpenWrite> oldest) {
    return new Headroom(
        bytes, millisFor(bytes, new Sample(nowMillis, pos)), heldBy(nowMillis, oldest));
  }

  private @Nullable Long millisFor(long bytes, Sample now) {
    samples.add(now);
    while (samples.getFirst().millis() < now.millis() - SPAN_MILLIS) {
      samples.removeFirst();
    }
    long span = now.millis() - samples.getFirst().millis();
    long grown = now.pos() - samples.getFirst().pos();
    return span < LEAST_MILLIS || grown <= 0 ? null : (long) ((double) bytes * span / grown);
  }

  private @Nullable String heldBy(long nowMillis, Optional<OpenWrite> oldest) {
    long txid = oldest.map(OpenWrite::txid).orElse(0L);
    if (txid != oldestTxid) {
      oldestTxid = txid;
      oldestSinceMillis = nowMillis;
    }
    return oldest
        .filter(_ -> nowMillis - oldestSinceMillis >= LEAST_MILLIS)
        .map(OpenWrite::description)
        .orElse(null);
  }
}
