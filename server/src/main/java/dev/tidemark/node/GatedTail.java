package dev.tidemark.node;

import dev.tidemark.source.LogListener;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.Timeline;
import dev.tidemark.source.gate.LogGates;
import java.util.function.LongSupplier;

/** A tail that holds a place at a {@link Gate}. */
record GatedTail(LogTail tail, Gate.Pass pass) implements LogTail {
  @Override
  public String identity() {
    return tail.identity();
  }

  @Override
  public LogGates gates() {
    return tail.gates();
  }

  @Override
  public long start() {
    return tail.start();
  }

  @Override
  public long confirmedBefore() {
    return tail.confirmedBefore();
  }

  @Override
  public long confirmedAtLeast() {
    return tail.confirmedAtLeast();
  }

  @Override
  public long catalogReach() {
    return tail.catalogReach();
  }

  /** A confirmation that is put off proves as much as one that is sent. */
  @Override
  public boolean keepCatalogReach(LongSupplier reach) {
    boolean kept = tail.keepCatalogReach(reach);
    if (!kept && isHeard()) {
      pass.answered();
    }
    return kept;
  }

  @Override
  public String server() {
    return tail.server();
  }

  @Override
  public long end() {
    return tail.end();
  }

  @Override
  public long boot() {
    return tail.boot();
  }

  @Override
  public Timeline timeline() {
    return tail.timeline();
  }

  @Override
  public void poll(LogListener listener, int waitMillis) {
    tail.poll(listener, waitMillis);
  }

  /** An empty poll proves nothing, but a relay confirms only while commits arrive. */
  @Override
  public void confirm(long pos) {
    tail.confirm(pos);
    if (isHeard()) {
      pass.answered();
    }
  }

  @Override
  public void repeatRequests(long pos) {
    tail.repeatRequests(pos);
  }

  @Override
  public void growTowards(long pos) {
    tail.growTowards(pos);
  }

  @Override
  public boolean isHeard() {
    return tail.isHeard();
  }

  @Override
  public void close() {
    pass.close();
  }
}
