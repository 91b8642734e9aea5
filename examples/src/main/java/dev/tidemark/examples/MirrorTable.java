package dev.tidemark.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidemark.client.Blobs;
import dev.tidemark.client.Change;
import dev.tidemark.client.Schema;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One table of the mirror. Each row also keeps its lane, as a truncate empties one lane, and a
 * SHA-256 of its text, as SQL's equality takes 1.0 for 1.00 and is not defined for every type.
 */
final class MirrorTable {
  private final Connection database;
  private final String name;
  private final LargeRows.BlobSource blobs;

  /** Net counts since the last flush, so that deletes and inserts can each go in one batch. */
  private final Map<Row, Long> pending = new LinkedHashMap<>();

  /** The table has room for rows of this schema, and the pending ones have it. */
  private @Nullable Schema schema;

  /** Whether the table has just those columns, with just those types. */
  private boolean conforms;

  private record Row(int lane, Map<String, Object> cells) {
    boolean hasBlobs() {
      return cells.values().stream().anyMatch(Blobs::isReference);
    }
  }

  MirrorTable(Connection database, Schema first, LargeRows.BlobSource blobs) throws SQLException {
    this.blobs = blobs;
    this.database = database;
    name = MirrorColumns.nameOf(first);
    MirrorColumns.create(database, first);
  }

  void apply(Change change) throws SQLException {
    if (change.after() != null && !hasColumnsOf(change.schema())) {
      flush();
      MirrorColumns.admit(database, change.schema());
      schema = change.schema();
      conforms = false;
    }
    if (change.op() == Change.Op.TRUNCATE) {
      pending.keySet().removeIf(row -> row.lane == change.lane());
      Sql.run(
          database,
          "DELETE FROM %s WHERE %s = ?".formatted(name, MirrorColumns.LANE),
          change.lane());
    }
    if (change.before() != null) {
      pending.merge(new Row(change.lane(), change.before()), -change.count(), Long::sum);
    }
    if (change.after() != null) {
      pending.merge(new Row(change.lane(), change.after()), change.count(), Long::sum);
    }
  }

  /** Takes the schema of a cut at which the table is exact. */
  void conform(Schema exact) throws SQLException {
    if (!conforms || !hasColumnsOf(exact)) {
      flush();
      MirrorColumns.conform(database, exact);
      schema = exact;
      conforms = true;
    }
  }

  private boolean hasColumnsOf(Schema other) {
    return schema != null && schema.columns().equals(other.columns());
  }

  void flush() throws SQLException {
    if (!pending.isEmpty()) {
      delete(pending.entrySet().stream().filter(row -> row.getValue() < 0).toList());
      insert(pending.entrySet().stream().filter(row -> row.getValue() > 0).toList());
      pending.clear();
    }
  }

  private void delete(List<Map.Entry<Row, Long>> rows) throws SQLException {
    String sql =
        "DELETE FROM %1$s WHERE ctid = ANY (ARRAY(SELECT ctid FROM %1$s WHERE %2$s = ? LIMIT ?))"
            .formatted(name, MirrorColumns.FINGERPRINT);
    try (PreparedStatement statement = database.prepareStatement(sql)) {
      for (Map.Entry<Row, Long> row : rows) {
        statement.setBytes(1, fingerprint(row.getKey()));
        statement.setLong(2, -row.getValue());
        statement.addBatch();
      }
      long deleted = Arrays.stream(statement.executeLargeBatch()).sum();
      if (deleted != rows.stream().mapToLong(row -> -row.getValue()).sum()) {
        throw new SQLException(name + " lacks a row that the source deleted; was it written to?");
      }
    }
  }

  private void insert(List<Map.Entry<Row, Long>> rows) throws SQLException {
    if (rows.isEmpty()) {
      return;
    }
    List<String> columns =
        requireNonNull(schema).columns().stream().map(Schema.Column::name).toList();
    String sql =
        "INSERT INTO %s (%s%s, %s) SELECT %s?, ? FROM generate_series(1, ?)"
            .formatted(
                name,
                columns.stream()
                    .map(column -> Sql.quote(column) + ", ")
                    .collect(Collectors.joining()),
                MirrorColumns.LANE,
                MirrorColumns.FINGERPRINT,
                "?, ".repeat(columns.size()));
    try (PreparedStatement statement = database.prepareStatement(sql)) {
      for (Map.Entry<Row, Long> row : rows) {
        if (row.getKey().hasBlobs()) {
          insertLarge(row.getKey(), row.getValue());
          continue;
        }
        int index = 1;
        for (String column : columns) {
          // Untyped text, which the server reads as the column's type.
          statement.setObject(
              index++, Objects.toString(row.getKey().cells.get(column), null), Types.OTHER);
        }
        statement.setInt(index, row.getKey().lane);
        statement.setBytes(index + 1, fingerprint(row.getKey()));
        statement.setLong(index + 2, row.getValue());
        statement.addBatch();
      }
      statement.executeBatch();
    }
  }

  private void insertLarge(Row row, long count) throws SQLException {
    Map<String, Object> cells = new LinkedHashMap<>(row.cells);
    cells.put(MirrorColumns.LANE, row.lane);
    cells.put(MirrorColumns.FINGERPRINT, "\\x" + HexFormat.of().formatHex(fingerprint(row)));
    for (long copy = 0; copy < count; copy++) {
      LargeRows.insert(database, name, cells, blobs);
    }
  }

  /** PostgreSQL's names and texts cannot hold a zero byte, so it can part them. */
  private static byte[] fingerprint(Row row) {
    StringBuilder text = new StringBuilder().append(row.lane);
    row.cells.forEach(
        (column, value) -> text.append('\0').append(column).append('\0').append(value));
    try {
      return MessageDigest.getInstance("SHA-256").digest(text.toString().getBytes(UTF_8));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
