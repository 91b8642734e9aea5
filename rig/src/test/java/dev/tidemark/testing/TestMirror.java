package dev.tidemark.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.JavaProcess;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A new database on a rig's PostgreSQL server, and the processes that mirror the pipeline to it.
 */
public final class TestMirror implements AutoCloseable {
  private final Rig rig;
  private final PostgresServer server;
  private final String database;
  private final List<JavaProcess> processes = new ArrayList<>();
  private int started;

  public TestMirror(Rig rig, String database) {
    this.rig = rig;
    this.database = database;
    server = ((TestPostgres) rig.source()).server();
    server.execute("CREATE DATABASE " + database);
  }

  public String url() {
    return server.url(database);
  }

  /** Starts one more {@code tidemark mirror}. */
  public JavaProcess start(String... arguments) {
    return startTowards(url(), arguments);
  }

  /** The same, with another target. */
  public JavaProcess startTowards(String url, String... arguments) {
    List<String> line =
        new ArrayList<>(List.of("mirror", "--config", rig.configFile().toString(), "--to", url));
    line.addAll(List.of(arguments));
    processes.add(
        JavaProcess.tidemark(
            rig.directory().resolve(database + "-" + ++started + ".log"),
            List.of("-Xmx160m"),
            line.toArray(String[]::new)));
    return processes.getLast();
  }

  public void kill(JavaProcess process) {
    processes.remove(process);
    process.kill();
  }

  public void killAll() {
    List.copyOf(processes).forEach(this::kill);
  }

  public CommandResult verify(String... tables) {
    List<String> line = new ArrayList<>(List.of("--target", url()));
    line.addAll(List.of(tables));
    return rig.run("verify", line.toArray(String[]::new));
  }

  public void execute(String sql) {
    try (Connection connection = server.connect(database);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Its first value, or else the error's SQLSTATE, as the mirror has no table at first. */
  public String query(String sql) {
    try (Connection connection = server.connect(database);
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      return result.next() ? String.valueOf(result.getString(1)) : "no row";
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  /** Waits until the query gives this value. No mirror may end meanwhile. */
  public void await(String sql, String expected) {
    long deadline = System.nanoTime() + Programs.PATIENCE.toNanos();
    String found = query(sql);
    for (; !expected.equals(found) && deadline - System.nanoTime() > 0; found = query(sql)) {
      processes.forEach(process -> assertThat(process.isAlive()).as(process::output).isTrue());
      Programs.sleep(Duration.ofMillis(50));
    }
    List<String> outputs = processes.stream().map(JavaProcess::output).toList();
    assertThat(found).as("%s, after %s", sql, outputs).isEqualTo(expected);
  }

  /** Waits until it has committed a cut beyond all that the source has done so far. */
  public void awaitCaughtUp() {
    String now = server.query("SELECT pg_current_wal_insert_lsn() - '0/0'");
    await("SELECT pos >= %s FROM tidemark_mirror.cut".formatted(now), "t");
  }

  @Override
  public void close() {
    killAll();
  }
}
