package dev.tidemark.store.log;

import dev.tidemark.store.protocol.Reply;
import dev.tidemark.store.protocol.StoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Named positions in the log, kept for its readers. They hold no log back. Confirmed positions are
 * saved a little later, so a crash can move a cursor back but never on.
 */
public final class Cursors {
  private static final int MAX_CURSORS = 1_000;
  private static final int MAX_NAME_LENGTH = 200;

  /** {@code confirmed} is null if the file does not have it. */
  private record Saved(Map<String, Long> positions, @Nullable Map<String, Long> confirmed) {}

  private final Path file;
  private final ChangeLog log;
  private final Map<String, Long> positions = new TreeMap<>();

  /** Only readers move these, so they stay when a cursor that has expired goes to the log's end. */
  private final Map<String, Long> confirmed = new TreeMap<>();

  private final Map<String, Runnable> holders = new HashMap<>();
  private final Object saving = new Object();
  private Saved saved;

  public Cursors(Path file, ChangeLog log) throws IOException {
    this.file = file;
    this.log = log;
    saved = DurableFiles.readJson(file, Saved.class).orElse(new Saved(Map.of(), Map.of()));
    positions.putAll(saved.positions());
    confirmed.putAll(Objects.requireNonNullElse(saved.confirmed(), Map.of()));
    // The files of a backup may have been copied one after the other.
    confirmed.values().removeIf(pos -> pos > log.end());
  }

  public synchronized Map<String, Long> positions() {
    return new TreeMap<>(positions);
  }

  /** Makes the cursor at the log's end if it is missing, and returns its position. */
  public synchronized long create(String name) {
    if (name.length() > MAX_NAME_LENGTH
        || (positions.size() >= MAX_CURSORS && !positions.containsKey(name))) {
      throw StoreException.invalid("the cursor's name is too long, or there are too many cursors");
    }
    return positions.computeIfAbsent(name, _ -> log.end());
  }

  /** Ends the cursor's holder. {@code holder} is run in turn when another takes or drops it. */
  public synchronized Reply.Position take(String name, Runnable holder) {
    long last = create(name);
    Runnable previous = holders.put(name, holder);
    if (previous != null && !previous.equals(holder)) {
      previous.run();
    }
    long pos = last < log.floor() || last > log.end() ? log.end() : last;
    positions.put(name, pos);
    return new Reply.Position(pos, confirmed.getOrDefault(name, 0L));
  }

  public synchronized void confirm(String name, Runnable holder, long pos) {
    if (!holder.equals(holders.get(name)) || pos > log.end()) {
      throw StoreException.invalid("the cursor is not held, or the position is not in the log");
    }
    positions.merge(name, pos, Math::max);
    confirmed.merge(name, pos, Math::max);
  }

  public synchronized void drop(String name) {
    positions.remove(name);
    confirmed.remove(name);
    Runnable holder = holders.remove(name);
    if (holder != null) {
      holder.run();
    }
  }

  private synchronized Saved state() {
    return new Saved(positions(), new TreeMap<>(confirmed));
  }

  public void save() {
    synchronized (saving) {
      Saved now = state();
      if (!now.equals(saved)) {
        DurableFiles.writeJson(file, now);
        saved = now;
      }
    }
  }
}
