package dev.tidemark.source.postgres.read;

import dev.tidemark.model.table.Shape;
import dev.tidemark.source.postgres.connection.Database;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Decides which of a session's scans get a {@link SnapshotRenewer}. That slows a scan, so only a
 * table that has lost a shared snapshot on this node gets one.
 */
public final class Renewals {
  private final Set<Long> cutShort;
  private final Supplier<Database> connect;
  private volatile boolean isClosed;

  /** All of a node's sessions share {@code cutShort}, which are those tables' relations. */
  public Renewals(Set<Long> cutShort, Supplier<Database> connect) {
    this.cutShort = cutShort;
    this.connect = connect;
  }

  /** For a standby, whose snapshots are never shared. */
  public static Renewals none() {
    return new Renewals(
        Set.of(),
        () -> {
          throw new IllegalStateException("no snapshot is to be renewed");
        });
  }

  /** Call before the session's connection is closed, as that is no loss. */
  public void sessionEnds() {
    isClosed = true;
  }

  void lost(Shape table) {
    if (!isClosed) {
      cutShort.add(table.relation());
    }
  }

  boolean areDue(Shape table) {
    return cutShort.contains(table.relation());
  }

  /** Takes the cluster's spare place, so it must be closed at once. */
  Database connect() {
    return connect.get();
  }
}
