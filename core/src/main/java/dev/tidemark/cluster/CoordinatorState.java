package dev.tidemark.cluster;

import dev.tidemark.source.Protection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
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
  private volatile int connectionLimit;
  private volatile int borrowedConnections;
  private volatile int readingCommands;
  private final Map<String, Long> brakes = new ConcurrentHashMap<>();
  private volatile long brakeOnAll;
  private volatile PublishingPace publishingPace = PublishingPace.NO_WRITERS;

  private volatile Map<String, Long> readBytesPerSecond = Map.of();
  private volatile long startingBytesPerSecond;
  private volatile @Nullable Headroom headroom;
  private volatile @Nullable String failover;

  public CoordinatorState(boolean prepared, int connectionLimit) {
    this.prepared = prepared;
    this.connectionLimit = connectionLimit;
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

  /** How many connections to the source the whole cluster may hold. */
  public int connectionLimit() {
    return connectionLimit;
  }

  public void setConnectionLimit(int limit) {
    connectionLimit = limit;
  }

  /** How many of the readers' connections others are using. */
  int borrowedConnections() {
    return borrowedConnections;
  }

  /** Only a command that reads tables keeps its connection. */
  int readingCommands() {
    return readingCommands;
  }

  public void setPlaces(Protection.Places places) {
    borrowedConnections = places.borrowed();
    readingCommands = places.commands();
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

  /** The bytes a second to which each server's reads are held, if any. It is a copy. */
  Map<String, Long> brakes() {
    return new TreeMap<>(brakes);
  }

  /** Zero is no limit. */
  public void setBrake(String server, long bytesPerSecond) {
    brakes.compute(server, (_, _) -> bytesPerSecond == 0 ? null : bytesPerSecond);
  }

  /** The same for the reads of all servers together. */
  long brakeOnAll() {
    return brakeOnAll;
  }

  public void setBrakeOnAll(long bytesPerSecond) {
    brakeOnAll = bytesPerSecond;
  }

  public PublishingPace publishingPace() {
    return publishingPace;
  }

  public void setPublishingPace(PublishingPace pace) {
    publishingPace = pace;
  }

  /** While many tables start, the rate of reading that keeps up with them. Otherwise zero. */
  public long startingBytesPerSecond() {
    return startingBytesPerSecond;
  }

  public void setStartingBytesPerSecond(long bytesPerSecond) {
    startingBytesPerSecond = bytesPerSecond;
  }

  /** How fast all readers together are reading. */
  public long readBytesPerSecond() {
    return readBytesPerSecond.values().stream().mapToLong(Long::longValue).sum();
  }

  public long readBytesPerSecond(String server) {
    return readBytesPerSecond.getOrDefault(server, 0L);
  }

  void setReadBytesPerSecond(Map<String, Long> byServer) {
    readBytesPerSecond = byServer;
  }

  /** What a failover of the source would do to the events, as a sentence. */
  @Nullable String failover() {
    return failover;
  }

  public void setFailover(@Nullable String failover) {
    this.failover = failover;
  }

  public @Nullable Headroom headroom() {
    return headroom;
  }

  public void setHeadroom(@Nullable Headroom headroom) {
    this.headroom = headroom;
  }
}
