package dev.tidemark.endtoend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestPostgres;
import dev.tidemark.testing.TestSource.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A pipeline on PostgreSQL, to whose topics no value may come that says {@code withheld}. */
final class Secrets implements AutoCloseable {
  final Rig rig;

  Secrets(int nodes) {
    rig =
        Rig.on(Kind.POSTGRES)
            .nodes(nodes)
            .set("shards", 2)
            .set("source.exclude", List.of("scratch.*"))
            .set("kafka.properties.\"compression.type\"", "none")
            .build();
  }

  PostgresServer server() {
    return ((TestPostgres) rig.source()).server();
  }

  void sql(String... statements) {
    server().execute(statements);
  }

  /** With one row, whose {@code pan} is secret. */
  void createCards(String name) {
    sql(
        """
        CREATE TABLE %s (holder text, pan text); ALTER TABLE %1$s REPLICA IDENTITY FULL;
        INSERT INTO %1$s VALUES ('visible', 'withheld')
        """
            .formatted(name));
  }

  /** Replaces all sections, for the nodes and commands that start from now on. */
  void exclude(Map<String, List<String>> columnsByTable) {
    Map<String, Object> sections = new TreeMap<>();
    columnsByTable.forEach(
        (table, columns) -> sections.put("public." + table, Map.of("exclude_columns", columns)));
    rig.set("tables", sections);
  }

  /** Kills the nodes, and puts an empty database in the source's place. */
  void replaceSource() {
    rig.killNodes();
    server().crash();
    rig.source().reinitialize();
    server().resume();
  }

  void awaitLive() {
    rig.watch()
        .await("every table is live", () -> rig.run("status", "--wait-live", "5").code() == 0);
  }

  void allowOnceItWaits(String table) {
    rig.watch()
        .await(table + " waits", () -> rig.run("status").out().contains("tidemark allow " + table));
    rig.run("allow", table).succeeded();
  }

  void await(String table, Predicate<LaneProgress> wanted) {
    rig.watch().await(table + " is as expected", () -> lanes(table).stream().anyMatch(wanted));
  }

  List<LaneProgress> lanes(String table) {
    return rig.watch().shards().stream()
        .flatMap(shard -> shard.lanes().stream())
        .filter(lane -> lane.placement().table().table().equals(table))
        .toList();
  }

  void assertNoLeak() {
    rig.watch().awaitCaughtUp();
    assertThat(filesThatHold(rig, "visible")).isNotEmpty();
    assertThat(filesThatHold(rig, "withheld")).isEmpty();
  }

  /** Trimmed records count too, so this reads the broker's disk. */
  static List<String> filesThatHold(Rig rig, String text) {
    List<String> found = new ArrayList<>();
    try (var files = Programs.filesBelow(rig.directory().resolve("broker"))) {
      for (Path file : files.filter(path -> path.toString().matches(".*/\\d+\\.log")).toList()) {
        if (Files.readString(file, ISO_8859_1).contains(text)) {
          found.add(file.toString());
        }
      }
    } catch (NoSuchFileException deletedMeanwhile) {
      return filesThatHold(rig, text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return found;
  }

  @Override
  public void close() {
    rig.close();
  }
}
