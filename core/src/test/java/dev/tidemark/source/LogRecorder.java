package dev.tidemark.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.TableName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Follows a tail and keeps what it delivers, for tests to look at. */
public final class LogRecorder implements LogListener, AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final LogTail tail;
  private final List<Commit> commits = new ArrayList<>();
  private final List<Arrival> arrivals = new ArrayList<>();
  private final List<TableName> missed = new ArrayList<>();
  private Commit open;
  private long lastPos;

  public record Commit(long pos, long txid, long commitMicros, List<Event> events) {}

  public sealed interface Event {}

  public record Changed(long relation, int layout, Slice before, Slice after) implements Event {}

  public record Truncated(long relation) implements Event {}

  public record Altered(long relation, Description now, boolean imagesChanged) implements Event {}

  public record Marked(Slice mark) implements Event {}

  public LogRecorder(LogTail tail) {
    this.tail = tail;
    lastPos = tail.start();
  }

  public LogTail tail() {
    return tail;
  }

  public List<Arrival> arrivals() {
    return List.copyOf(arrivals);
  }

  /** Writes a mark and returns the commits that were delivered before it, since the last call. */
  public List<Commit> drain(Session session) {
    byte[] fence = java.util.UUID.randomUUID().toString().getBytes(UTF_8);
    session.mark(List.of(fence));
    List<Commit> through = through(fence);
    return through.subList(0, through.size() - 1);
  }

  public List<Event> events(Session session) {
    return drain(session).stream().flatMap(commit -> commit.events().stream()).toList();
  }

  /** Returns the commits up to and including the one that holds this mark. */
  public List<Commit> through(byte[] mark) {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    for (int checked = 0; ; checked++) {
      while (checked == commits.size()) {
        assertThat(System.nanoTime() - deadlineNanos).as("the mark is overdue").isNegative();
        tail.poll(this, 50);
      }
      if (commits.get(checked).events().contains(new Marked(Slice.of(mark)))) {
        List<Commit> taken = List.copyOf(commits.subList(0, checked + 1));
        commits.subList(0, checked + 1).clear();
        return taken;
      }
    }
  }

  /** The images that a read gives, with the number of copies of each. */
  public static Map<Slice, Long> count(Consumer<Consumer<Slice>> read) {
    Map<Slice, Long> rows = new HashMap<>();
    read.accept(image -> rows.merge(copy(image), 1L, Long::sum));
    return rows;
  }

  /** Applies one table's events to a multiset. */
  public static void apply(Map<Slice, Long> rows, long relation, List<Event> events) {
    for (Event event : events) {
      if (event instanceof Changed change && change.relation() == relation) {
        add(rows, change.before(), -1);
        add(rows, change.after(), 1);
      } else if (event.equals(new Truncated(relation))) {
        rows.clear();
      }
    }
  }

  /** A multiset that a failed assertion can print. */
  public static Map<List<String>, Long> readable(Map<Slice, Long> rows, int columns) {
    return rows.entrySet().stream()
        .collect(Collectors.toMap(row -> Image.values(row.getKey(), columns), Map.Entry::getValue));
  }

  @Override
  public void begin(long pos, long txid, long commitMicros) {
    assertThat(open).isNull();
    assertThat(pos).isGreaterThan(lastPos);
    lastPos = pos;
    open = new Commit(pos, txid, commitMicros, new ArrayList<>());
  }

  @Override
  public void change(long relation, int layout, Slice before, Slice after) {
    open.events().add(new Changed(relation, layout, copy(before), copy(after)));
  }

  @Override
  public void truncate(long relation) {
    open.events().add(new Truncated(relation));
  }

  @Override
  public void altered(long relation, Description now, boolean imagesChanged) {
    open.events().add(new Altered(relation, now, imagesChanged));
  }

  @Override
  public void arrived(Arrival table) {
    arrivals.add(table);
    LogListener.super.arrived(table);
  }

  public List<TableName> missed() {
    return List.copyOf(missed);
  }

  @Override
  public void missed(SortedMap<Long, TableName> tables) {
    missed.addAll(tables.values());
  }

  @Override
  public void mark(Slice mark) {
    open.events().add(new Marked(copy(mark)));
  }

  @Override
  public void commit() {
    commits.add(open);
    open = null;
  }

  @Override
  public void close() {
    tail.close();
  }

  private static void add(Map<Slice, Long> rows, Slice image, long count) {
    if (image != null) {
      rows.merge(image, count, (one, other) -> one + other == 0 ? null : one + other);
    }
  }

  private static Slice copy(Slice slice) {
    return slice == null ? null : Slice.of(slice.toArray());
  }
}
