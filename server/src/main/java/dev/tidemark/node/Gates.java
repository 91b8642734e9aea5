package dev.tidemark.node;

import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.ClusterMessage.ClusterState;
import dev.tidemark.cluster.NodeReport.Reach;
import dev.tidemark.source.Source;

/**
 * Holds a node's connections to the source to what the cluster state grants. For the control
 * thread.
 */
final class Gates {
  private static final int COORDINATOR_CONNECTIONS = 2;
  private static final long QUIET_READ_MILLIS = 5000;
  private static final long OUTAGE_MILLIS = 5000;

  final SourceHealth health;
  final Gate relay;
  final Gate coordinator;
  final Gate readers;
  private final String self;
  private boolean mayProbe;

  Gates(Source source, String self) {
    this.self = self;
    health = new SourceHealth(source, self);
    relay = health.newGate(SourceHealth.PROOF_LASTS_MILLIS);
    coordinator = health.newGate(SourceHealth.PROOF_LASTS_MILLIS);
    readers = health.newGate(QUIET_READ_MILLIS);
  }

  void obey(ClusterState clusterState, boolean leading, long leaseEndsMillis, long nowMillis) {
    Assignment assignment = clusterState.assignment();
    int readerCount = assignment.readers().getOrDefault(self, 0);
    relay.allow(assignment.relay().equals(self) ? 1 : 0, leaseEndsMillis);
    coordinator.allow(leading ? COORDINATOR_CONNECTIONS : 0, leaseEndsMillis);
    readers.allow(readerCount, leaseEndsMillis);
    if (readerCount == 0 && health.reach(nowMillis) == Reach.LOST) {
      // This node cannot reach the source, so its open reads would hang while their tasks seemed to
      // be running. Ending them lets the planners issue them elsewhere.
      readers.abort();
    }
    if (health.isLostFor(OUTAGE_MILLIS, nowMillis)) {
      // The source has closed these by now, which TCP may not say until a minute after it is back.
      coordinator.abort();
    }
    boolean permitted = self.equals(clusterState.prober()) && nowMillis < leaseEndsMillis;
    if (permitted && !mayProbe) {
      health.probe(nowMillis);
    }
    mayProbe = permitted;
  }
}
