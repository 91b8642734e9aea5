package dev.tidemark.cluster;

import dev.tidemark.cluster.ClusterMessage.Beat;
import dev.tidemark.cluster.ClusterMessage.Phase;
import dev.tidemark.cluster.NodeReport.Fitness;
import dev.tidemark.cluster.NodeReport.Reach;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinator knows about a node that it does not take for dead.
 *
 * @param beat null if the node is known only from a predecessor's assignment
 * @param overdue whether it has missed a beat
 * @param reported its fitness, as far as that counts yet
 */
record LiveNode(
    String id, @Nullable Beat beat, long silentMillis, boolean overdue, Fitness reported) {
  /** A node that has not been heard yet may be using all that it is allowed. */
  private static final ReadRate UNHEARD = new ReadRate(0, true);

  /** Whether it may keep what it has. */
  boolean staying() {
    return beat == null || beat.phase() == Phase.RUNNING;
  }

  /** Whether it may be given more. */
  boolean available() {
    return beat != null && staying() && !overdue;
  }

  /** A node that has not been heard yet counts as a machine of its own. */
  String machine() {
    return beat == null ? id : beat.who().host();
  }

  /** How late its sleeping threads wake. */
  Duration lateness() {
    return Duration.of(beat == null ? 0 : beat.vitals().effort().lateMicros(), ChronoUnit.MICROS);
  }

  int readerSessions() {
    return beat == null ? 0 : beat.vitals().readerSessions();
  }

  ReadRate readRate() {
    return beat == null
        ? UNHEARD
        : new ReadRate(beat.vitals().readBytesPerSecond(), beat.vitals().capped());
  }

  ReadRate readRate(String server) {
    return beat == null ? UNHEARD : serverRates().getOrDefault(server, ReadRate.NONE);
  }

  Map<String, ReadRate> serverRates() {
    return beat == null ? Map.of() : beat.vitals().serverRates();
  }

  boolean cold() {
    return beat != null && beat.vitals().cold();
  }

  Fitness fitness() {
    return isOutgrown() ? Fitness.FIT : reported;
  }

  boolean isOutgrown() {
    return reported == Fitness.OUTGROWN;
  }

  /** Rises with its heap. One that has not been heard yet may have any. */
  int size() {
    return beat == null ? Integer.MAX_VALUE : beat.vitals().readerCapacity();
  }

  Reach reach() {
    return beat == null ? Reach.UNKNOWN : beat.vitals().reach();
  }
}
