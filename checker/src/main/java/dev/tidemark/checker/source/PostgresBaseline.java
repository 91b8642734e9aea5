package dev.tidemark.checker.source;

import dev.tidemark.checker.evidence.RowIdentity;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Reads whole tables over several connections that share one snapshot. */
final class PostgresBaseline {
  private static final int PIECE_PAGES = 8192;
  private static final int MAX_CONNECTIONS = 12;
  private static final int BATCH_ROWS = 10_000;

  private record Piece(Scope.Captured table, String query) {}

  private final SourceLog.Writes rows;
  private final Queue<Piece> pieces = new ConcurrentLinkedQueue<>();
  private long allPages;

  /** {@code rows} is called by one thread at a time. */
  PostgresBaseline(SourceLog.Writes rows) {
    this.rows = rows;
  }

  /** The last piece has no end, so {@code estimatedPages} may be wrong. */
  void add(Scope.Captured table, String quotedName, long estimatedPages) {
    String from = "SELECT * FROM ONLY " + quotedName + " WHERE ctid >= '(";
    long page = 0;
    for (; page + PIECE_PAGES < estimatedPages; page += PIECE_PAGES) {
      pieces.add(
          new Piece(table, from + page + ",0)' AND ctid < '(" + (page + PIECE_PAGES) + ",0)'"));
    }
    pieces.add(new Piece(table, from + page + ",0)'"));
    allPages += estimatedPages;
  }

  void read(Callable<Connection> joinSnapshot) {
    Callable<Boolean> worker =
        () -> {
          try (Connection connection = joinSnapshot.call();
              Statement statement = connection.createStatement()) {
            statement.setFetchSize(BATCH_ROWS);
            for (Piece piece = pieces.poll(); piece != null; piece = pieces.poll()) {
              read(statement, piece);
            }
            return true;
          }
        };
    int workers = Math.clamp(allPages / PIECE_PAGES, 1, MAX_CONNECTIONS);
    try (ExecutorService pool = Executors.newCachedThreadPool()) {
      for (Future<Boolean> done : pool.invokeAll(Collections.nCopies(workers, worker))) {
        done.get();
      }
    } catch (ExecutionException | InterruptedException e) {
      throw new IllegalStateException("the checker cannot read its baseline", e);
    }
  }

  /** Reads one table in the caller's own transaction. */
  void readWhole(Statement statement, Scope.Captured table, String quotedName) throws SQLException {
    read(statement, new Piece(table, "SELECT * FROM ONLY " + quotedName));
  }

  private void read(Statement statement, Piece piece) throws SQLException {
    try (ResultSet result = statement.executeQuery(piece.query())) {
      List<String> columns = new ArrayList<>();
      while (columns.size() < result.getMetaData().getColumnCount()) {
        columns.add(result.getMetaData().getColumnLabel(columns.size() + 1));
      }
      long[] batch = new long[BATCH_ROWS];
      int filled = 0;
      while (result.next()) {
        Map<String, @Nullable String> values = new LinkedHashMap<>();
        for (int index = 0; index < columns.size(); index++) {
          values.put(columns.get(index), result.getString(index + 1));
        }
        batch[filled++] = piece.table().row(values);
        if (filled == BATCH_ROWS) {
          handOver(piece.table().name(), batch, filled);
          filled = 0;
        }
      }
      handOver(piece.table().name(), batch, filled);
    }
  }

  private synchronized void handOver(String table, long[] identities, int count) {
    for (int index = 0; index < count; index++) {
      rows.write(table, RowIdentity.NONE, identities[index]);
    }
  }
}
