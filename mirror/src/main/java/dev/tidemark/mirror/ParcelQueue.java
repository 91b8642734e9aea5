package dev.tidemark.mirror;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Hands parcels from one thread to another, up to a number of bytes. A larger one goes alone. */
final class ParcelQueue {
  private static final int MOST_PARCELS = 16;

  private record Entry(Parcel parcel, int bytes) {}

  private final BlockingQueue<Entry> entries = new LinkedBlockingQueue<>(MOST_PARCELS);
  private final int mostBytes;
  private final Semaphore room;

  ParcelQueue(int mostBytes) {
    this.mostBytes = mostBytes;
    room = new Semaphore(mostBytes);
  }

  /** Waits for room. */
  void put(Parcel parcel, long bytes) throws InterruptedException {
    Entry entry = new Entry(parcel, (int) Math.min(bytes, mostBytes));
    room.acquire(entry.bytes);
    entries.put(entry);
  }

  Optional<Parcel> poll(Duration wait) throws InterruptedException {
    Optional<Entry> entry =
        Optional.ofNullable(entries.poll(wait.toMillis(), TimeUnit.MILLISECONDS));
    entry.ifPresent(taken -> room.release(taken.bytes));
    return entry.map(Entry::parcel);
  }
}
