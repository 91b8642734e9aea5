package dev.tidemark.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidemark.client.Change;
import dev.tidemark.client.Schema;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One table of the mirror. Each row also keeps its lane, as a truncate empties one lane, and a
 * SHA-256 of its text, as SQL's equality takes 1.0 for 1.00 and is not defined for every type.
 */
final class MirrorTable {
  private static final Pattern SIZE = Pattern.compile("\\((\\d{1,9})");

  private final Connection database;
  private final String name;

  /** Net counts since the last flush, so that deletes and inserts can each go in one batch. */
  private final Map<Row, Long> pending = new LinkedHashMap<>();

  private @Nullable Schema schema;

  /** Whether a new copy follows, whose schema has a lower position if the source was restored. */
  private boolean startsOver;

  private record Row(int lane, Map<String, Object> cells) {}

  MirrorTable(Connection database, Schema first) {
    this.database = database;
    name = MirrorColumns.nameOf(first);
  }

  void apply(Change change) throws SQLException {
    if (schema == null || startsOver || !isOlder(change.schema(), schema)) {
      conform(change.schema());
    }
    startsOver = change.op() == Change.Op.TRUNCATE && change.txid() == 0;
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

  /**
   * Within a transaction that changes the schema, one lane can come after another's newer rows. Its
   * schemas all have one position, and each only adds columns or widens them.
   */
  private static boolean isOlder(Schema one, Schema other) {
    if (one.pos() != other.pos()) {
      return one.pos() < other.pos();
    }
    List<Schema.Column> columns = other.columns();
    return one.columns().size() != columns.size()
        ? one.columns().size() < columns.size()
        : IntStream.range(0, columns.size())
            .anyMatch(index -> limit(one.columns().get(index)) < limit(columns.get(index)));
  }

  private static long limit(Schema.Column column) {
    Matcher size = SIZE.matcher(column.type());
    return size.find() ? Long.parseLong(size.group(1)) : Long.MAX_VALUE;
  }

  void conform(Schema next) throws SQLException {
    if (schema == null || !next.columns().equals(schema.columns())) {
      flush();
      MirrorColumns.conform(database, next);
    }
    schema = next;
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
