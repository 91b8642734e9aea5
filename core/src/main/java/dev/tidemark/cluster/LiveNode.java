package dev.tidemark.cluster;

import dev.tidemark.cluster.ClusterMessage.Beat;
import dev.tidemark.cluster.ClusterMessage.Phase;
import dev.tidemark.cluster.NodeReport.Fitness;
import dev.tidemark.cluster.NodeReport.Reach;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinator knows about a node that it does not take for dead.
 *
 * @param beat null if the node is known only from a predecessor's assignment
 * @param overdue whether it has missed a beat
 */
record LiveNode(String id, @Nullable Beat beat, long silentMillis, boolean overdue) {
  /** Whether it may keep what it has. */
  boolean staying() {
    return beat == null || beat.phase() == Phase.RUNNING;
  }

  /** Whether it may be given more. */
  boolean available() {
    return beat != null && staying() && !overdue;
  }

  int readerSessions() {
    return beat == null ? 0 : beat.vitals().readerSessions();
  }

  long readBytesPerSecond() {
    return beat == null ? 0 : beat.vitals().readBytesPerSecond();
  }

  /** A node that has not been heard yet may be using all that it is allowed. */
  boolean capped() {
    return beat == null || beat.vitals().capped();
  }

  boolean cold() {
    return beat != null && beat.vitals().cold();
  }

  Fitness fitness() {
    return beat == null ? Fitness.FIT : beat.vitals().fitness();
  }

  Reach reach() {
    return beat == null ? Reach.UNKNOWN : beat.vitals().reach();
  }
}
