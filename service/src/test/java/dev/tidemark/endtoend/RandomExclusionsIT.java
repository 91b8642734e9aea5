package dev.tidemark.endtoend;

import dev.tidemark.testing.TestNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Draws DDL, restarts and changes of config, writes after each, and then searches every topic. Each
 * config names the secret columns as they are when it is written, and is soon out of date. {@code
 * -Dseed} and {@code -Drounds} give another course.
 */
class RandomExclusionsIT {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int ROUNDS = Integer.getInteger("rounds", 8);

  private static final class Table {
    String name;

    /** Zero unless it is partitioned. */
    int partitions;

    final List<String> secret = new ArrayList<>();
    final List<String> plain = new ArrayList<>(List.of("holder", "memo"));
    final List<String> unwritten = new ArrayList<>();
    final List<String> heirs = new ArrayList<>();

    /** The heirs that it had when its last copy or partition was made. */
    final List<String> copiedHeirs = new ArrayList<>();

    void noteCopy() {
      copiedHeirs.clear();
      copiedHeirs.addAll(heirs);
    }
  }

  @AutoClose private final Secrets secrets = new Secrets(2);
  private final Random random = new Random(SEED);
  private final List<Table> tables = new ArrayList<>();

  /** Copies that the coordinator may not have found yet. Nothing could tell it of their renames. */
  private final List<Table> unseen = new ArrayList<>();

  private int namesUsed;

  @Test
  void noTopicEverHoldsASecret() {
    secrets.sql("CREATE SCHEMA scratch");
    for (String column : List.of("pan", "pan", "ssn")) {
      create(column);
    }
    createPartitioned();
    configure();
    secrets.rig.startNodes();
    secrets.awaitLive();

    for (int round = 0; round < ROUNDS; round++) {
      awaitCopies();
      migrate(true);
      switch (random.nextInt(4)) {
        case 0 -> secrets.rig.watch().awaitCaughtUp();
        case 1 -> {
          pick(secrets.rig.nodes()).kill();
          migrate(true);
          secrets.rig.startNodes();
        }
        case 2 -> {
          secrets.rig.killNodes();
          migrate(true);
          if (random.nextBoolean()) {
            configure();
          }
          secrets.rig.startNodes();
        }
        default -> reconfigureInTurn();
      }
    }

    secrets.rig.killNodes();
    // In a copy, a column that has taken a secret one's name may be that one, and must be listed.
    tables.forEach(table -> table.secret.addAll(table.copiedHeirs));
    configure();
    secrets.rig.startNodes();
    secrets.rig.watch().await("every table is live", this::allowUntilLive);
    secrets.assertNoLeak();
    secrets.rig.run("verify").succeeded();
  }

  /** The config now lists every secret, so whatever still waits is harmless. */
  private boolean allowUntilLive() {
    tables.forEach(table -> secrets.rig.run("allow", "public." + table.name));
    return secrets.rig.run("status", "--wait-live", "5").code() == 0;
  }

  /** An edited section speaks for the table that has its name, so meanwhile tables keep theirs. */
  private void reconfigureInTurn() {
    configure();
    for (TestNode node : secrets.rig.nodes()) {
      node.stop();
      secrets.rig.startNodes();
      secrets.rig.watch().awaitCaughtUp();
      migrate(false);
    }
  }

  private void create(String secret) {
    Table table = new Table();
    table.name = freshName();
    table.secret.add(secret);
    tables.add(table);
    sql(
        "CREATE TABLE %s (holder text, memo text, %s text); ALTER TABLE %1$s REPLICA IDENTITY FULL",
        table.name, secret);
  }

  private void createPartitioned() {
    Table table = new Table();
    table.name = "days";
    table.secret.add("pan");
    table.partitions = 1;
    tables.add(table);
    sql(
        "CREATE TABLE days (holder text, memo text, pan text, day int DEFAULT 1) PARTITION BY LIST (day)");
    sql("CREATE TABLE days_1 PARTITION OF days FOR VALUES IN (1)");
    sql("ALTER TABLE days_1 REPLICA IDENTITY FULL");
  }

  private void awaitCopies() {
    for (Table table : unseen) {
      String published =
          "SELECT 1 FROM pg_publication_tables WHERE tablename = '%s'".formatted(table.name);
      secrets
          .rig
          .watch()
          .await("the copy is found", () -> secrets.server().query(published) != null);
    }
    unseen.clear();
  }

  /** A harmless column is excluded now and then, so that exclusions also end. */
  private void configure() {
    Map<String, List<String>> sections = new TreeMap<>();
    for (Table table : tables) {
      List<String> columns = new ArrayList<>(table.secret);
      if (random.nextBoolean()) {
        columns.add("memo");
      }
      sections.put(table.partitions == 0 ? table.name : table.name + "_*", columns);
    }
    System.out.println("config: " + sections);
    secrets.exclude(sections);
  }

  private void migrate(boolean movesTables) {
    for (int left = 1 + random.nextInt(5); left > 0; left--) {
      Table table = pick(tables.stream().filter(one -> !unseen.contains(one)).toList());
      List<String> secret = List.copyOf(table.secret);
      if (movesTables && table.partitions == 0 && random.nextInt(3) == 0) {
        move(table);
      } else {
        alter(table);
      }
      // A new relation matters most while no config has a secret column's name.
      boolean copies = !table.secret.equals(secret) || random.nextInt(4) == 0;
      if (copies && table.partitions > 0) {
        addPartition(table);
      } else if (copies && movesTables) {
        swapForCopy(table);
      }
      tables.forEach(this::write);
    }
  }

  private void alter(Table table) {
    String fresh = freshName();
    String secret = pick(table.secret);
    String alter = "ALTER TABLE " + table.name;
    switch (random.nextInt(7)) {
      case 0, 1 -> {
        sql("%s RENAME %s TO %s; %1$s ADD %2$s text", alter, secret, fresh);
        table.secret.add(fresh);
        // The new column is secret only if the config has its name, so it gets no secrets.
        table.secret.remove(secret);
        table.unwritten.add(secret);
        table.heirs.add(secret);
      }
      case 2 -> {
        sql("%s RENAME %s TO %s", alter, secret, fresh);
        table.secret.set(table.secret.indexOf(secret), fresh);
      }
      case 3 -> {
        sql("%s ADD %s text", alter, fresh);
        table.plain.add(fresh);
      }
      case 4 -> {
        sql("%s ADD %s text GENERATED ALWAYS AS (lower(%s)) STORED", alter, fresh, secret);
        table.unwritten.add(fresh);
      }
      case 5 -> {
        if (!table.unwritten.isEmpty()) {
          table.heirs.remove(table.unwritten.getFirst());
          table.copiedHeirs.remove(table.unwritten.getFirst());
          sql("%s DROP %s", alter, table.unwritten.removeFirst());
        }
      }
      default -> {
        // A partitioned table has no storage parameters.
        String change =
            table.partitions == 0 ? "SET (fillfactor = %s)" : "ALTER memo SET STATISTICS %s";
        sql("%s " + change, alter, String.valueOf(50 + random.nextInt(50)));
      }
    }
  }

  private void move(Table table) {
    String fresh = freshName();
    Table other =
        pick(tables.stream().filter(one -> one.partitions == 0 && !unseen.contains(one)).toList());
    if (other == table && random.nextBoolean()) {
      sql("ALTER TABLE %s SET SCHEMA scratch", table.name);
      sql("UPDATE scratch.%s SET holder = 'withheld'", table.name);
      sql("DELETE FROM scratch.%s; ALTER TABLE scratch.%1$s SET SCHEMA public", table.name);
    } else if (other == table) {
      sql("ALTER TABLE %s RENAME TO %s", table.name, fresh);
      table.name = fresh;
    } else {
      String name = table.name;
      sql(
          "ALTER TABLE %s RENAME TO %s; ALTER TABLE %s RENAME TO %1$s; ALTER TABLE %2$s RENAME TO %3$s",
          name, fresh, other.name);
      table.name = other.name;
      other.name = name;
    }
  }

  private void addPartition(Table table) {
    table.noteCopy();
    String day = String.valueOf(++table.partitions);
    sql("ALTER TABLE days ALTER day SET DEFAULT %s", day);
    if (random.nextBoolean()) {
      sql("CREATE TABLE days_%s PARTITION OF days FOR VALUES IN (%1$s)", day);
    } else {
      copy(table, "days_" + day);
      sql(
          "ALTER TABLE scratch.days_%s SET SCHEMA public;"
              + " ALTER TABLE days ATTACH PARTITION days_%1$s FOR VALUES IN (%1$s)",
          day);
    }
  }

  private void swapForCopy(Table table) {
    table.noteCopy();
    copy(table, table.name);
    sql(
        "ALTER TABLE scratch.%s REPLICA IDENTITY FULL; DROP TABLE %1$s;"
            + " ALTER TABLE scratch.%1$s SET SCHEMA public",
        table.name);
    unseen.add(table);
  }

  private void copy(Table table, String name) {
    String columns = String.join(", ", table.secret) + ", " + String.join(", ", table.plain);
    sql("CREATE TABLE scratch.%s (LIKE %s INCLUDING ALL)", name, table.name);
    sql("INSERT INTO scratch.%s (%s) SELECT %2$s FROM %3$s", name, columns, table.name);
  }

  private void write(Table table) {
    secrets.sql(
        "INSERT INTO %s (%s, %s) VALUES (%s%s)"
            .formatted(
                table.name,
                String.join(", ", table.secret),
                String.join(", ", table.plain),
                "'withheld', ".repeat(table.secret.size()),
                "'visible', ".repeat(table.plain.size() - 1) + "'visible'"));
  }

  private void sql(String template, String... names) {
    String statement = template.formatted((Object[]) names);
    System.out.println(statement);
    secrets.sql(statement);
  }

  private String freshName() {
    return "n" + ++namesUsed;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
