package dev.tidemark.store.log;

import dev.tidemark.store.protocol.StoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Named positions in the log, kept for its readers. They hold no log back. Confirmed positions are
 * saved a little later, so a crash can move a cursor back but never on.
 */
public final class Cursors {
  private static final int MAX_CURSORS = 1_000;
  private static final int MAX_NAME_LENGTH = 200;

  private record Saved(Map<String, Long> positions) {}

  private final Path file;
  private final ChangeLog log;
  private final Map<String, Long> positions = new TreeMap<>();
  private final Map<String, Runnable> holders = new HashMap<>();
  private final Object saving = new Object();
  private Map<String, Long> saved;

  public Cursors(Path file, ChangeLog log) throws IOException {
    this.file = file;
    this.log = log;
    saved = DurableFiles.readJson(file, Saved.class).map(Saved::positions).orElse(Map.of());
    positions.putAll(saved);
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
  public synchronized long take(String name, Runnable holder) {
    long confirmed = create(name);
    Runnable previous = holders.put(name, holder);
    if (previous != null && !previous.equals(holder)) {
      previous.run();
    }
    long pos = confirmed < log.floor() || confirmed > log.end() ? log.end() : confirmed;
    positions.put(name, pos);
    return pos;
  }

  public synchronized void confirm(String name, Runnable holder, long pos) {
    if (!holder.equals(holders.get(name)) || pos > log.end()) {
      throw StoreException.invalid("the cursor is not held, or the position is not in the log");
    }
    positions.merge(name, pos, Math::max);
  }

  public synchronized void drop(String name) {
    positions.remove(name);
    Runnable holder = holders.remove(name);
    if (holder != null) {
      holder.run();
    }
  }

  public void save() {
    synchronized (saving) {
      Map<String, Long> now = positions();
      if (!now.equals(saved)) {
        DurableFiles.writeJson(file, new Saved(now));
        saved = now;
      }
    }
  }
}
