package dev.tidemark.cluster;

import org.jspecify.annotations.Nullable;

/**
 * Where the two halves of a coordinator meet: the one that assigns roles and must never wait, and
 * the one that talks to the source. There is one coordinator state for each term. Safe to share
 * between threads.
 */
public final class CoordinatorState {
  private final PendingDisconnects pendingDisconnects = new PendingDisconnects();
  private volatile @Nullable String error;
  private volatile boolean prepared;
  private volatile boolean settled;
  private volatile int borrowedConnections;
  private volatile long brakeBytesPerSecond;
  private volatile long readBytesPerSecond;
  private volatile long tablesStepMillis = Long.MAX_VALUE;
  private volatile @Nullable Long headroomBytes;
  private volatile @Nullable String failover;

  public CoordinatorState(boolean prepared) {
    this.prepared = prepared;
  }

  public PendingDisconnects pendingDisconnects() {
    return pendingDisconnects;
  }

  /** Whether the last coordinator's connections have made room, and the spare one is free again. */
  public boolean settled() {
    return settled;
  }

  public void settle() {
    settled = true;
  }

  /** How many of the readers' connections others are using. */
  int borrowedConnections() {
    return borrowedConnections;
  }

  public void setBorrowedConnections(int borrowedConnections) {
    this.borrowedConnections = borrowedConnections;
  }

  /** Whether it has settled, and each dead node's connections have been ended at least once. */
  public boolean cleared() {
    return settled && pendingDisconnects.allEndedOnce();
  }

  public void setError(@Nullable String error) {
    this.error = error;
  }

  public @Nullable String error() {
    return error;
  }

  /** Whether the source has been set up. */
  public boolean prepared() {
    return prepared;
  }

  public void setPrepared(boolean prepared) {
    this.prepared = prepared;
  }

  /** How fast the source can be read without slowing its writers; zero for no limit. */
  public long brakeBytesPerSecond() {
    return brakeBytesPerSecond;
  }

  public void setBrakeBytesPerSecond(long bytesPerSecond) {
    brakeBytesPerSecond = bytesPerSecond;
  }

  /** When the present pass over the tables began, or {@code Long.MAX_VALUE} between passes. */
  public long tablesStepMillis() {
    return tablesStepMillis;
  }

  public void setTablesStepMillis(long millis) {
    tablesStepMillis = millis;
  }

  /** How fast all readers together are reading. */
  public long readBytesPerSecond() {
    return readBytesPerSecond;
  }

  void setReadBytesPerSecond(long bytesPerSecond) {
    readBytesPerSecond = bytesPerSecond;
  }

  /** What a failover of the source would do to the events, as a sentence. */
  @Nullable String failover() {
    return failover;
  }

  public void setFailover(@Nullable String failover) {
    this.failover = failover;
  }

  public @Nullable Long headroomBytes() {
    return headroomBytes;
  }

  public void setHeadroomBytes(@Nullable Long headroomBytes) {
    this.headroomBytes = headroomBytes;
  }
}
