package dev.tidemark.examples;

import dev.tidemark.client.Batch;
import dev.tidemark.client.Blobs;
import dev.tidemark.client.Bookmark;
import dev.tidemark.client.Change;
import dev.tidemark.client.Cut;
import dev.tidemark.client.Schema;
import dev.tidemark.client.Subscription;
import dev.tidemark.client.SubscriptionBuilder;
import dev.tidemark.client.TablePosition;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps a copy of a pipeline's tables in another PostgreSQL database, duplicate rows included. It
 * commits only at cuts, so a query there never sees half of a source transaction. The table {@code
 * tidemark_mirror.tables} says which copies are whole, and at what position. With {@code
 * --keep-dropped}, the rows of dropped tables go to {@link MirrorHistory}.
 */
public final class BillingMirror {
  private final Connection database;
  private final Blobs blobs;
  private final Map<String, MirrorTable> tables = new HashMap<>();
  private final Map<String, Boolean> recordedExact = new HashMap<>();
  private final Set<String> leftOut = new HashSet<>();

  private BillingMirror(Connection database, Blobs blobs) {
    this.blobs = blobs;
    this.database = database;
  }

  public static void main(String[] given) throws SQLException {
    boolean keepsDropped = given.length > 0 && given[0].equals("--keep-dropped");
    String[] arguments = Arrays.copyOfRange(given, keepsDropped ? 1 : 0, given.length);
    if (arguments.length < 3) {
      System.err.println(
          "usage: BillingMirror [--keep-dropped] BOOTSTRAP PIPELINE JDBC_URL [TABLE...]");
      System.exit(2);
    }
    Map<String, String> kafka = Map.of("bootstrap.servers", arguments[0]);
    SubscriptionBuilder wanted =
        Subscription.to(arguments[1], kafka)
            .tables(List.of(arguments).subList(3, arguments.length));
    try (Connection database = DriverManager.getConnection(arguments[2]);
        Blobs blobs = Blobs.of(arguments[1], kafka)) {
      new BillingMirror(database, blobs)
          .run(keepsDropped ? wanted.history() : wanted, keepsDropped);
    }
  }

  private void run(SubscriptionBuilder wanted, boolean keepsDropped) throws SQLException {
    prepare();
    MirrorHistory history = keepsDropped ? new MirrorHistory(database) : null;
    savedBookmark().ifPresent(wanted::resumeFrom);
    database.setAutoCommit(false);
    try (Subscription subscription = wanted.open()) {
      Map<String, String> parked = Map.of();
      while (true) {
        Batch batch = subscription.poll(Duration.ofSeconds(1));
        if (!subscription.heldUpBy().keySet().equals(parked.keySet())) {
          parked = subscription.heldUpBy();
          parked.forEach((table, why) ->
              System.err.println("the next commit waits for " + table + ": " + why));
        }
        for (Change change : batch.changes()) {
          MirrorTable table = table(change.schema());
          if (history != null) {
            history.apply(change, table);
          }
          table.apply(change);
        }
        for (MirrorTable table : tables.values()) {
          table.flush();
        }
        if (batch.cut().isPresent()) {
          commit(batch.cut().get(), subscription.bookmark());
        }
      }
    }
  }

  /** The lock makes a second mirror wait, and a restarted one outwait its last commit. */
  private void prepare() throws SQLException {
    try (Statement statement = database.createStatement()) {
      statement.execute("SELECT pg_advisory_lock(hashtext('tidemark_mirror'))");
      // Values are text that was made under fixed settings, whatever this server's are.
      statement.execute(
          """
          SET lc_monetary = 'C'; SET IntervalStyle = postgres; SET TimeZone = 'UTC';
          SET bytea_output = hex; SET array_nulls = on; SET xmloption = content
          """);
      statement.execute(
          """
          CREATE SCHEMA IF NOT EXISTS tidemark_mirror;
          CREATE TABLE IF NOT EXISTS tidemark_mirror.cut (
            single boolean PRIMARY KEY DEFAULT true, pos bigint, source_time timestamptz, bookmark bytea);
          CREATE TABLE IF NOT EXISTS tidemark_mirror.tables (name text PRIMARY KEY, exact boolean);
          """);
    }
  }

  private Optional<Bookmark> savedBookmark() throws SQLException {
    try (Statement statement = database.createStatement();
        ResultSet saved = statement.executeQuery("SELECT bookmark FROM tidemark_mirror.cut")) {
      return saved.next() ? Optional.of(Bookmark.fromBytes(saved.getBytes(1))) : Optional.empty();
    }
  }

  private void commit(Cut cut, Bookmark bookmark) throws SQLException {
    if (recordedExact.isEmpty()) {
      // An earlier run may have had tables that this one leaves behind.
      Sql.run(database, "DELETE FROM tidemark_mirror.tables");
    }
    for (String name : List.copyOf(recordedExact.keySet())) {
      TablePosition position = cut.tables().get(name);
      if (position == null || !isRecorded(position)) {
        recordedExact.remove(name);
        Sql.run(database, "DELETE FROM tidemark_mirror.tables WHERE name = ?", name);
      }
    }
    for (Map.Entry<String, TablePosition> entry : cut.tables().entrySet()) {
      TablePosition position = entry.getValue();
      if (!isRecorded(position) && position.error().isPresent()) {
        if (leftOut.add(entry.getKey())) {
          System.err.println(entry.getKey() + " may lack rows: " + position.error().get());
        }
      } else if (position.schema().isPresent()) {
        MirrorTable table = table(position.schema().get());
        if (position.exact()) {
          table.conform(position.schema().get());
        }
      }
      if (isRecorded(position)
          && !Objects.equals(
              recordedExact.put(entry.getKey(), position.exact()), position.exact())) {
        Sql.run(
            database,
            "INSERT INTO tidemark_mirror.tables VALUES (?, ?) ON CONFLICT (name) DO UPDATE SET exact = excluded.exact",
            entry.getKey(),
            position.exact());
      }
    }
    Sql.run(
        database,
        """
        INSERT INTO tidemark_mirror.cut VALUES (true, ?, to_timestamp(? / 1e6), ?)
        ON CONFLICT (single) DO UPDATE
        SET pos = excluded.pos, source_time = excluded.source_time, bookmark = excluded.bookmark
        """,
        cut.pos(),
        cut.commitMicros(),
        bookmark.toBytes());
    database.commit();
  }

  /** A table that is no longer captured will never be exact, and takes nothing from the others. */
  private static boolean isRecorded(TablePosition position) {
    return position.state() != TablePosition.State.RETIRED;
  }

  private MirrorTable table(Schema schema) throws SQLException {
    MirrorTable table = tables.get(schema.table());
    if (table == null) {
      table = new MirrorTable(database, schema, blobs::copy);
      tables.put(schema.table(), table);
    }
    return table;
  }
}
