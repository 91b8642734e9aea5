package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.source.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;

/** A read of the simulated source. There is at most one chunk column. */
final class SimulatedSnapshot implements Snapshot {
  private static final long PLACES = 256;

  final String id;
  final SnapshotOracle age;
  boolean isShared;
  private final boolean keyed;

  private final Connection connection;
  private final Token token;
  private final Map<Long, Slice> rowsById;
  private final List<Slice> rows;
  private final long file;

  SimulatedSnapshot(
      Connection connection,
      String id,
      Token token,
      Map<Long, Slice> rowsById,
      long file,
      boolean keyed) {
    this.keyed = keyed;
    this.file = file;
    this.connection = connection;
    this.id = id;
    this.token = token;
    this.rowsById = rowsById;
    rows = List.copyOf(rowsById.values());
    connection.snapshot = this;
    age = new SnapshotOracle(connection);
  }

  SimulatedSnapshot joinOn(Connection other) {
    return new SimulatedSnapshot(other, id + "+" + other.owner, token, rowsById, file, keyed);
  }

  @Override
  public Token token() {
    return token;
  }

  @Override
  public List<List<String>> sample(List<Integer> columns, int parts) {
    List<Long> values = connection.call(() -> values(columns, Range.ALL));
    TreeSet<Long> bounds = new TreeSet<>();
    for (int part = 1; part <= parts && !values.isEmpty(); part++) {
      bounds.add(values.get((values.size() - 1) * part / parts));
    }
    return bounds.stream().map(SimulatedSnapshot::bound).toList();
  }

  @Override
  public Optional<List<String>> boundAfter(List<Integer> columns, Range range, long count) {
    List<Long> values = connection.call(() -> values(columns, range));
    return values.stream()
        .skip(count)
        .filter(value -> value > values.getFirst())
        .findFirst()
        .map(SimulatedSnapshot::bound);
  }

  @Override
  public void read(List<Integer> columns, Range range, Consumer<Slice> images) {
    connection.call(() -> rows).stream()
        .filter(row -> within(range, value(columns, row)))
        .forEach(images);
    connection.check();
  }

  @Override
  public String share() {
    isShared = true;
    return id;
  }

  @Override
  public void readPiece(long extent, int piece, int pieces, Consumer<Slice> images) {
    connection.call(() -> rows).stream()
        .filter(row -> place(row) * pieces / PLACES == piece)
        .forEach(images);
  }

  @Override
  public void readPages(long from, long to, Consumer<Slice> images) {
    connection.database.world.count("pages read");
    connection.call(() -> onPages(from, to)).forEach(images);
    connection.check();
  }

  @Override
  public long countRows(long fromPage, long toPage) {
    return connection.call(() -> onPages(fromPage, toPage).size());
  }

  private List<Slice> onPages(long from, long to) {
    return rowsById.entrySet().stream()
        .filter(row -> {
          long page = connection.database.pages.numberOf(row.getKey(), row.getValue(), file);
          return from <= page && page < to;
        })
        .map(Map.Entry::getValue)
        .toList();
  }

  @Override
  public void keepAlive() {
    connection.call(() -> id);
  }

  @Override
  public long extent() {
    // A scan relies on the true end. A copy by page must also find the rows beyond.
    if (!keyed && !connection.hasJustOpenedAWindow) {
      return Math.min(rows.size(), StoredPages.EXTENT);
    }
    return rowsById.entrySet().stream()
        .mapToLong(
            row -> 1 + connection.database.pages.numberOf(row.getKey(), row.getValue(), file))
        .max()
        .orElse(0);
  }

  @Override
  public long file() {
    return file;
  }

  @Override
  public boolean isScattered(List<Integer> columns, List<String> bound) {
    return file % 2 == 0;
  }

  /** Nearly every update moves its row to another place, and a new file moves them all. */
  private long place(Slice row) {
    return Math.floorMod(new RowHasher(List.of()).hash(row) * (2 * file + 1), PLACES);
  }

  @Override
  public void close() {
    age.check(isShared);

    connection.snapshot = null;
    connection.reading = 0;
  }

  private List<Long> values(List<Integer> columns, Range range) {
    return rows.stream()
        .filter(row -> within(range, value(columns, row)) && value(columns, row) != Long.MIN_VALUE)
        .map(row -> value(columns, row))
        .sorted()
        .toList();
  }

  private static boolean within(Range range, long value) {
    return (range.from().isEmpty() || value >= Long.parseLong(range.from().getFirst()))
        && (range.to().isEmpty() || value < Long.parseLong(range.to().getFirst()));
  }

  private static long value(List<Integer> columns, Slice row) {
    Slice cell = columns.isEmpty() ? null : Image.cell(row, columns.getFirst());
    return cell == null ? Long.MIN_VALUE : Long.parseLong(cell.text());
  }

  private static List<String> bound(long value) {
    return List.of(Long.toString(value));
  }
}
