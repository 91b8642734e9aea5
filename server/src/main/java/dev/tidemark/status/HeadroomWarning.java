package dev.tidemark.status;

import dev.tidemark.cluster.Headroom;
import java.util.Optional;

/** Warns that the source will soon discard log, and says what keeps it from being released. */
final class HeadroomWarning {
  private static final long LOW_BYTES = 512L << 20;
  private static final long SOON_MILLIS = 3_600_000;

  private HeadroomWarning() {}

  /** The headroom runs down only while the output lags, or a transaction stays open. */
  static Optional<String> of(Headroom headroom, boolean lags) {
    Long millis = headroom.millis();
    String heldBy = headroom.heldBy();
    boolean runsOut = millis != null && millis < SOON_MILLIS && (lags || heldBy != null);
    if (headroom.bytes() >= LOW_BYTES && !runsOut) {
      return Optional.empty();
    }
    return Optional.of(
        "the source will keep only "
            + Units.bytes(headroom.bytes())
            + " more of its log"
            + (millis == null ? "" : ", which is about " + Units.time(millis))
            + "; beyond that, every table needs a repair"
            + (heldBy == null
                ? ""
                : "; the log is kept for " + Units.printable(heldBy) + ", so end that"));
  }
}
