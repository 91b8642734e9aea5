package dev.tidemark.source.postgres;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceConformance;
import dev.tidemark.source.SourceFixture;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.testing.PostgresServer;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;

class PostgresConformanceIT extends SourceConformance {
  /** Only a commit that asks for it waits for the standby, which never comes. */
  @AutoClose
  private static final PostgresServer SERVER =
      PostgresServer.start("synchronous_standby_names = absent", "synchronous_commit = local");

  @Override
  protected SourceFixture newFixture() {
    return new Fixture(new TestDatabase(SERVER));
  }

  private record Fixture(TestDatabase database) implements SourceFixture {
    @Override
    public Source source() {
      // Marks must not wait for the standby, whatever their role's default.
      return database.source(
          SERVER.url(database.name) + "?options=-c%20synchronous_commit=on", database.name);
    }

    @Override
    public TableName createTable(String name) {
      database.execute(
          "CREATE TABLE " + name + " (id bigint, note text)",
          "CREATE INDEX ON " + name + " (id)",
          "ALTER TABLE " + name + " REPLICA IDENTITY FULL");
      return new TableName("public", name);
    }

    @Override
    public void addColumn(TableName table, String column) {
      database.execute("ALTER TABLE " + table + " ADD " + column + " text");
    }

    @Override
    public void dropTable(TableName table) {
      database.execute("DROP TABLE " + table);
    }

    @Override
    public Transaction begin() {
      return new Writes(database, database.client().execute("BEGIN"));
    }

    @Override
    public void expireLog() {
      database.execute("ALTER SYSTEM SET max_slot_wal_keep_size = 0", "SELECT pg_reload_conf()");
      TestDatabase.await(() -> {
        database.execute("SELECT pg_current_xact_id(), pg_switch_wal()", "CHECKPOINT");
        return database.query("SELECT wal_status FROM pg_replication_slots").equals("lost");
      });
      database.execute("ALTER SYSTEM RESET max_slot_wal_keep_size", "SELECT pg_reload_conf()");
    }

    @Override
    public void close() {
      database.close();
    }
  }

  private record Writes(TestDatabase database, TestDatabase.Client client)
      implements SourceFixture.Transaction {
    @Override
    public Writes insert(TableName table, Long id, String note, int copies) {
      return run(
          "INSERT INTO %s SELECT %d, %s FROM generate_series(1, %d)"
              .formatted(table, id, note == null ? "NULL" : Names.literal(note), copies));
    }

    @Override
    public Writes update(TableName table, long id, String note) {
      return run("UPDATE %s SET note = %s WHERE id = %d".formatted(table, Names.literal(note), id));
    }

    @Override
    public Writes deleteOne(TableName table, long id) {
      return run(
          "DELETE FROM %s WHERE ctid = (SELECT ctid FROM %1$s WHERE id = %d LIMIT 1)"
              .formatted(table, id));
    }

    @Override
    public Writes truncate(TableName table) {
      return run("TRUNCATE " + table);
    }

    @Override
    public long open() {
      return Long.parseLong(client.query("SELECT pg_current_xact_id()"));
    }

    @Override
    public void rollBack() {
      client.execute("ROLLBACK").close();
    }

    @Override
    public long commit() {
      long txid = open();
      client.execute("COMMIT").close();
      return txid;
    }

    @Override
    public Runnable commitUnseen() {
      run("SET LOCAL synchronous_commit = on");
      CompletableFuture<Long> commit = CompletableFuture.supplyAsync(this::commit);
      String waiting = " FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
      database.await("count(*) = 1" + waiting);
      return () -> {
        database.execute("SELECT pg_cancel_backend(pid)" + waiting);
        commit.join();
      };
    }

    private Writes run(String sql) {
      client.execute(sql);
      return this;
    }
  }
}
