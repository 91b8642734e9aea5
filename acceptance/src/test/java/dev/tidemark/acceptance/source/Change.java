package dev.tidemark.acceptance.source;

import dev.tidemark.checker.source.Migration;
import java.util.List;
import java.util.Locale;

/** Migrations as applications and administrators write them. An @ stands for the table's name. */
public enum Change {
  DEFAULT_VALUE(
      keyed("@"),
      step("ALTER TABLE @ ADD c int NOT NULL DEFAULT 3", "@"),
      step("ALTER TABLE @ ALTER qty TYPE bigint USING qty + 1", "@")),
  BACKFILL(
      keyless("@"),
      step("UPDATE @ SET qty = 1 WHERE qty = 2; ALTER TABLE @ ADD c text; UPDATE @ SET c = note"),
      step("ALTER TABLE @ DROP qty, ADD qty int", "@")),
  AMID_WRITES(
      keyed("@"),
      step(
          """
          UPDATE @ SET qty = 1 WHERE id < 50; ALTER TABLE @ RENAME note TO label;
          UPDATE @ SET label = 'z' WHERE id < 99; ALTER TABLE @ DROP label; DELETE FROM @ WHERE id < 9
          """,
          "@")),
  RELOAD(keyed("@"), step("TRUNCATE @;" + rows("@", "1")), step("DROP TABLE @;" + keyed("@"), "@")),
  RENAME(
      keyed("@"),
      step("ALTER TABLE @ RENAME TO @_old", "@", "@_old"),
      step("ALTER TABLE @_old RENAME TO @", "@", "@_old")),
  SWAP(
      keyed("@") + keyed("@_new"),
      step("ALTER TABLE @ RENAME TO @_old; ALTER TABLE @_new RENAME TO @", "@", "@_new", "@_old"),
      step("DROP TABLE @_old", "@_old")),
  SHORT_LIVED("", step(keyed("@")), step("DROP TABLE @", "@")),
  ROTATE(
      tree(),
      step(leaf(3) + "DROP TABLE @_1", "@_1"),
      step("TRUNCATE @"),
      step("ALTER TABLE @ ADD c int DEFAULT 1", "@_2", "@_3")),
  REATTACH(
      tree(),
      step("ALTER TABLE @ DETACH PARTITION @_1", "@_1"),
      step(
          "LOCK @_1; DELETE FROM @_1 WHERE day <> 1; ALTER TABLE @ ATTACH PARTITION @_1 FOR VALUES IN (1)")),
  /** The new partition has the keys of the one that it replaces. */
  EXCHANGE(
      tree() + "CREATE TABLE @_new (LIKE @ INCLUDING ALL, CHECK (day = 1));" + rows("@_new", "1"),
      step(
          "ALTER TABLE @ DETACH PARTITION @_1; ALTER TABLE @ ATTACH PARTITION @_new FOR VALUES IN (1)",
          "@_1"),
      step("DROP TABLE @_1", "@_1")),
  SPLIT_DEFAULT(
      tree() + "CREATE TABLE @_rest PARTITION OF @ DEFAULT;" + rows("@", "3"),
      step(
          """
          LOCK @; CREATE TABLE @_3 (LIKE @ INCLUDING ALL);
          WITH moved AS (DELETE FROM @_rest WHERE day = 3 RETURNING *) INSERT INTO @_3 TABLE moved;
          ALTER TABLE @ ATTACH PARTITION @_3 FOR VALUES IN (3)
          """)),
  /** In the debezium format, its table has {@code on_drop = "ignore"}. */
  ARCHIVE(
      tree(),
      step(leaf(3) + "DROP TABLE @_1", "@_1"),
      step("ALTER TABLE @ DETACH PARTITION @_2", "@_2"));

  private static final String COLUMNS = "id bigint, day int, qty int, note text";

  private final String creation;

  @SuppressWarnings("ImmutableEnumChecker") // List.of makes these lists.
  private final List<Migration> steps;

  Change(String creation, Migration... steps) {
    this.creation = creation;
    this.steps = List.of(steps);
  }

  public String table() {
    return "t_" + name().toLowerCase(Locale.ROOT);
  }

  public boolean partitioned() {
    return creation.contains("PARTITION BY");
  }

  String creation() {
    return named(creation);
  }

  public List<Migration> steps() {
    return steps.stream()
        .map(step ->
            new Migration(
                named(step.sql()), step.schema(), step.tables().stream().map(this::named).toList()))
        .toList();
  }

  private String named(String text) {
    return text.replace("@", table());
  }

  private static Migration step(String sql, String... tables) {
    return new Migration(sql, "public", List.of(tables));
  }

  private static String keyed(String name) {
    return "CREATE TABLE %s (%s, PRIMARY KEY (id));".formatted(name, COLUMNS) + rows(name, "1");
  }

  private static String keyless(String name) {
    return "CREATE TABLE %s (%s);".formatted(name, COLUMNS) + rows(name, "1").repeat(2);
  }

  private static String tree() {
    return "CREATE TABLE @ (%s, PRIMARY KEY (id, day)) PARTITION BY LIST (day);".formatted(COLUMNS)
        + leaf(1)
        + leaf(2)
        + rows("@", "1 + n % 2");
  }

  private static String leaf(int day) {
    return "CREATE TABLE @_%d PARTITION OF @ FOR VALUES IN (%1$d);".formatted(day);
  }

  private static String rows(String name, String day) {
    return "INSERT INTO %s SELECT n, %s, n %% 40, '%1$s' FROM generate_series(1, %d) n;"
        .formatted(name, day, Migrator.IDS);
  }
}
