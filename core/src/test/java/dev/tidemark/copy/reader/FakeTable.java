package dev.tidemark.copy.reader;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.SourceException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/** A table of (id, payload) rows that counts what is read of it. An id may be null or repeat. */
final class FakeTable {
  static final Shape SHAPE =
      new Shape(
          new TableName("public", "t"),
          1,
          1,
          List.of(
              new Column("id", "bigint", Column.Kind.INTEGER, Column.Order.NUMBER, true, List.of()),
              new Column("payload", "text", Column.Kind.TEXT, Column.Order.BYTES, true, List.of())),
          List.of(),
          List.of(List.of(0)));

  static final Shape KEYED = new Shape(SHAPE.name(), 1, 1, SHAPE.columns(), List.of(0), List.of());
  private static final long NULL = Long.MIN_VALUE;

  record Row(long id, Slice image) {}

  final List<Row> rows = new ArrayList<>();
  final Map<String, Snapshot> shared = new HashMap<>();
  String samplePadding = "";
  long rowsRead;
  boolean sharing = true;
  boolean scattered;
  int snapshots;
  int openSnapshots;
  long file = 1;

  /** Is told how many rows each read gives, so that it can let time pass. */
  IntConsumer onRead = _ -> {};

  LongSupplier clock = () -> 0;
  long oldestSnapshotMillis;

  private int restarts;

  /** Ends every snapshot. A reader learns of that only when it next uses its own. */
  void restart() {
    restarts++;
    shared.clear();
  }

  void add(Long id, String payload) {
    rows.add(
        new Row(
            id == null ? NULL : id, Image.of(Arrays.asList(id == null ? null : "" + id, payload))));
  }

  Map<Slice, Long> counts() {
    Map<Slice, Long> counts = new HashMap<>();
    rows.forEach(row -> counts.merge(row.image(), 1L, Long::sum));
    return counts;
  }

  Snapshot snapshot() {
    return new View(List.copyOf(rows), new Token(++snapshots, List.of()));
  }

  Optional<Snapshot> join(String id) {
    return Optional.ofNullable((View) shared.get(id)).map(view -> new View(view.seen, view.token));
  }

  private final class View implements Snapshot {
    private String id = UNSHARED;
    private final List<Row> seen;
    private final Token token;
    private final int boot = restarts;
    private final long openedMillis = clock.getAsLong();

    View(List<Row> seen, Token token) {
      this.seen = seen;
      this.token = token;
      openSnapshots++;
    }

    @Override
    public Token token() {
      return token;
    }

    @Override
    public List<List<String>> sample(List<Integer> columns, int parts) {
      long[] ids = Arrays.stream(ids(Range.ALL)).filter(id -> id != NULL).toArray();
      Set<List<String>> bounds = new LinkedHashSet<>();
      for (int part = 1; part <= parts && ids.length > 0; part++) {
        bounds.add(List.of(samplePadding + ids[(int) ((ids.length - 1L) * part / parts)]));
      }
      return List.copyOf(bounds);
    }

    @Override
    public Optional<List<String>> boundAfter(List<Integer> columns, Range range, long count) {
      long[] ids = ids(range);
      return Arrays.stream(ids)
          .skip(count)
          .filter(id -> id > ids[0])
          .mapToObj(id -> List.of("" + id))
          .findFirst();
    }

    @Override
    public void read(List<Integer> columns, Range range, Consumer<Slice> images) {
      give(within(range), images);
    }

    @Override
    public String share() {
      if (!sharing) {
        return UNSHARED;
      }
      if (id.equals(UNSHARED)) {
        id = "snapshot-" + openSnapshots + "-" + rowsRead + "-" + shared.size();
        shared.put(id, this);
      }
      return id;
    }

    @Override
    public void readPiece(long extent, int piece, int pieces, Consumer<Slice> images) {
      give(
          seen.subList((int) (extent * piece / pieces), (int) (extent * (piece + 1) / pieces)),
          images);
    }

    @Override
    public void readPages(long from, long end, Consumer<Slice> images) {
      give(seen.subList((int) from, (int) end), images);
    }

    @Override
    public long file() {
      return file;
    }

    @Override
    public boolean isScattered(List<Integer> columns, List<String> bound) {
      return scattered;
    }

    @Override
    public long extent() {
      return seen.size();
    }

    @Override
    public void close() {
      shared.values().remove(this);
      openSnapshots--;
      oldestSnapshotMillis = Math.max(oldestSnapshotMillis, clock.getAsLong() - openedMillis);
    }

    private void give(List<Row> some, Consumer<Slice> images) {
      if (boot != restarts) {
        throw new SourceException("the source has restarted");
      }
      rowsRead += some.size();
      onRead.accept(some.size());
      some.forEach(row -> images.accept(row.image()));
    }

    private long[] ids(Range range) {
      return within(range).stream().mapToLong(Row::id).sorted().toArray();
    }

    private List<Row> within(Range range) {
      long from = range.from().isEmpty() ? NULL : Long.parseLong(range.from().getFirst());
      long to = range.to().isEmpty() ? Long.MAX_VALUE : Long.parseLong(range.to().getFirst());
      return seen.stream().filter(row -> from <= row.id() && row.id() < to).toList();
    }
  }
}
