package dev.tidemark.endtoend;

import static dev.tidemark.endtoend.Secrets.filesThatHold;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.model.progress.TableState;
import dev.tidemark.testing.Recovery;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An exclusion stays with its column, whatever becomes of its name, its table's and the config. */
class MovingExclusionsIT {
  private static final String ASIDE =
      "ALTER TABLE cards RENAME pan TO pan_old; ALTER TABLE cards ADD pan text";

  @AutoClose private final Secrets secrets = new Secrets(1);

  @BeforeEach
  void createCards() {
    secrets.sql("SELECT lo_create(0)");
    secrets.rig.set("on_lost_history", "restart");
    secrets.createCards("cards");
    secrets.exclude(Map.of("cards", List.of("pan")));
  }

  @Test
  void aColumnThatIsRenamedAsideStopsItsTableWithNoGapUntilItIsListed() {
    start();
    secrets.sql(ASIDE, "INSERT INTO cards VALUES ('visible', 'withheld', 'withheld')");
    secrets.await("cards", lane -> String.valueOf(lane.error()).contains("pan_old"));
    secrets.rig.killNodes();
    secrets.sql("INSERT INTO cards VALUES ('visible', 'withheld', 'withheld')");
    secrets.exclude(Map.of("cards", List.of("pan_old")));
    start();
    secrets.sql("INSERT INTO cards VALUES ('visible', 'withheld', 'withheld')");

    secrets.assertNoLeak();
    assertThat(secrets.lanes("cards").getFirst().gap()).isNull();
    secrets.rig.run("verify").succeeded();
  }

  @ParameterizedTest(name = "nodes run: {0}")
  @ValueSource(booleans = {true, false})
  void aRenamedColumnStaysOutOfNewPartitionsAndOfACopyThatTakesItsTablesName(boolean running) {
    secrets.sql(
        "CREATE SCHEMA scratch; CREATE TABLE scans (holder text, pan text) PARTITION BY LIST (holder)",
        "CREATE TABLE scans_1 PARTITION OF scans DEFAULT; ALTER TABLE scans_1 REPLICA IDENTITY FULL");
    secrets.exclude(Map.of("cards", List.of("pan"), "scans_*", List.of("pan")));
    start();
    if (!running) {
      secrets.rig.killNodes();
    }
    secrets.sql(
        ASIDE,
        "ALTER TABLE scans RENAME pan TO former; ALTER TABLE scans ADD pan text",
        "CREATE TABLE scans_2 PARTITION OF scans FOR VALUES IN ('b')",
        "INSERT INTO scans VALUES ('b', 'withheld', 'withheld')",
        "CREATE TABLE scratch.scans_3 AS SELECT 'c' AS holder, former, pan FROM scans",
        "ALTER TABLE scratch.scans_3 SET SCHEMA public",
        "ALTER TABLE scans ATTACH PARTITION scans_3 FOR VALUES IN ('c')",
        "CREATE TABLE scratch.cards AS TABLE cards; ALTER TABLE scratch.cards REPLICA IDENTITY FULL",
        running ? "ALTER TABLE cards RENAME TO retired" : "DROP TABLE cards");

    secrets.sql("ALTER TABLE scratch.cards SET SCHEMA public");
    secrets.rig.startNodes();
    for (String table : List.of("cards", "scans_2", "scans_3")) {
      secrets.await(table, lane -> String.valueOf(lane.error()).contains("exclude_columns"));
    }
    secrets.assertNoLeak();
    List<String> both = List.of("pan", "pan_old");
    secrets.exclude(Map.of("cards", both, "retired", both, "scans", List.of("pan", "former")));
    secrets.rig.restartNodesInTurn();
    secrets.allowOnceItWaits("public.cards");
    secrets.allowOnceItWaits("public.scans_3");
    secrets.awaitLive();
    secrets.sql("INSERT INTO cards VALUES ('visible', 'withheld', 'withheld')");

    secrets.assertNoLeak();
    secrets.rig.run("verify").succeeded();
  }

  @Test
  void aCopyWaitsIfItsSectionLacksWhatItsOriginalDenies() {
    secrets.exclude(Map.of("cards", List.of("pan"), "wallet", List.of("memo")));
    secrets.sql("ALTER TABLE cards ADD memo text");
    start();
    secrets.sql("ALTER TABLE cards RENAME TO wallet");
    secrets.awaitLive();
    secrets.sql("ALTER TABLE wallet RENAME TO retired");
    secrets.awaitLive();

    secrets.sql("CREATE TABLE wallet AS TABLE retired; ALTER TABLE wallet REPLICA IDENTITY FULL");
    secrets.await("wallet", lane -> String.valueOf(lane.error()).contains("called pan"));
    secrets.assertNoLeak();
  }

  @Test
  void aBackupOfARenamedColumnFails() {
    start();
    secrets.sql(
        ASIDE
            + "; CREATE TABLE backup AS SELECT holder, pan_old FROM cards;"
            + " ALTER TABLE backup REPLICA IDENTITY FULL");

    secrets.await("backup", lane -> lane.error() != null || lane.state() == TableState.LIVE);
    secrets.assertNoLeak();
    assertThat(secrets.lanes("backup").getFirst().error()).contains("pan_old");
  }

  @Test
  void aTableThatIsSwappedBackKeepsItsExclusions() {
    secrets.sql("CREATE TABLE spare (LIKE cards); ALTER TABLE spare REPLICA IDENTITY FULL");
    start();
    for (int turn = 0; turn < 2; turn++) {
      secrets.sql(
          "INSERT INTO cards VALUES ('visible', 'withheld')",
          "ALTER TABLE cards RENAME TO tmp; ALTER TABLE spare RENAME TO cards; ALTER TABLE tmp RENAME TO spare");
      secrets.awaitLive();
    }
    secrets.assertNoLeak();
  }

  @Test
  void partitionsAnswerAtOnceToTheSectionOfTheNameThatTheirTableTakes() {
    secrets.sql("CREATE SCHEMA stage; CREATE SCHEMA blue");
    for (String table : List.of("public.shadow", "stage.moved", "blue.scans")) {
      secrets.sql(
          """
          CREATE TABLE %s (holder text, pan text) PARTITION BY LIST (holder);
          CREATE TABLE %s_1 PARTITION OF %1$s DEFAULT; ALTER TABLE %2$s_1 REPLICA IDENTITY FULL
          """
              .formatted(table, table.substring(table.indexOf('.') + 1)));
    }
    Map<String, List<String>> list = Map.of("exclude_columns", List.of("pan"));
    secrets.rig.set(
        "tables",
        Map.of(
            "public.cards", list, "public.swapped", list, "public.moved", list, "green.*", list));
    secrets.rig.startNodes();
    List<String> partitions = List.of("shadow_1", "moved_1", "scans_1");
    for (String partition : partitions) {
      secrets.await(partition, lane -> lane.error() != null || lane.state() == TableState.LIVE);
      secrets.rig.run("allow", "public." + partition).succeeded();
      secrets.await(partition, lane -> lane.state() == TableState.LIVE);
    }

    secrets.sql(
        """
        ALTER TABLE shadow RENAME TO swapped; INSERT INTO swapped VALUES ('visible', 'withheld');
        ALTER TABLE stage.moved SET SCHEMA public; INSERT INTO moved VALUES ('visible', 'withheld');
        ALTER SCHEMA blue RENAME TO green; INSERT INTO green.scans VALUES ('visible', 'withheld')
        """);

    for (String partition : partitions) {
      secrets.await(
          partition, lane -> lane.state() == TableState.LIVE && lane.digest().rows() == 1);
    }
    secrets.assertNoLeak();
  }

  @Test
  void theBacklogStaysCleanWhenASectionIsRenamedWithItsTable() {
    start();
    secrets.rig.killNodes();
    secrets.sql(
        "ALTER TABLE cards ADD country text; ALTER TABLE cards ADD cvv text",
        "UPDATE cards SET country = 'visible', cvv = 'withheld'",
        "ALTER TABLE cards RENAME TO payment_cards");
    secrets.exclude(Map.of("payment_cards", List.of("pan", "cvv")));
    start();
    secrets.assertNoLeak();
  }

  @Test
  void aGeneratedColumnThatIsDroppedWhileNoRelayRunsStaysOut() {
    secrets.sql("ALTER TABLE cards ADD folded text GENERATED ALWAYS AS (lower(pan)) STORED");
    start();
    secrets.rig.killNodes();
    secrets.sql(
        "INSERT INTO cards VALUES ('visible', 'withheld')", "ALTER TABLE cards DROP folded");
    start();
    secrets.assertNoLeak();
  }

  @Test
  void aTableThatLeavesForAnExcludedNameIsNoLongerLogged() {
    secrets.sql("CREATE TABLE other (a text, b text); ALTER TABLE other REPLICA IDENTITY FULL");
    start();
    secrets.sql(
        "CREATE SCHEMA scratch; ALTER TABLE other SET SCHEMA scratch",
        "INSERT INTO scratch.other VALUES ('unwanted', 'unwanted')");
    secrets.rig.watch().awaitCaughtUp();

    assertThat(filesThatHold(secrets.rig, "unwanted")).isEmpty();
    String published = "SELECT 1 FROM pg_publication_tables WHERE tablename = 'other'";
    secrets.rig.watch().await("it is released", () -> secrets.server().query(published) == null);
  }

  @Test
  void aColumnThatIsNoLongerListedIsCopiedOnceItIsAllowed() {
    start();
    secrets.rig.killNodes();
    secrets.sql("ALTER TABLE cards ADD reference text", "INSERT INTO cards VALUES ('visible')");
    secrets.exclude(Map.of("cards", List.of()));
    start();
    secrets.assertNoLeak();
    assertThat(secrets.rig.run("check").out()).contains("public.cards is captured without pan");
    assertThat(secrets.rig.run("allow", "public.cards", "pam").err()).contains("has no column pam");
    assertThat(secrets.rig.run("allow", "cards", "pam").err())
        .contains("public.cards has no column");

    secrets.rig.run("allow", "public.cards", "pan").succeeded();
    secrets.awaitLive();
    secrets.rig.run("verify").succeeded();
    assertThat(filesThatHold(secrets.rig, "withheld")).anyMatch(file -> file.contains("cards"));
    assertThat(secrets.lanes("cards").getFirst().gap()).isNull();
  }

  @Test
  void aTableThatWaitsCanBeAllowedAfterTheLastExclusionHasGone() {
    start();
    secrets.createCards("backup");
    secrets.await("backup", lane -> lane.error() != null);
    secrets.rig.killNodes();
    secrets.sql("ALTER TABLE cards DROP pan");
    secrets.exclude(Map.of());
    secrets.rig.startNodes();

    assertThat(secrets.rig.run("allow", "public.backup").out()).contains("Let in pan");
    secrets.awaitLive();
  }

  @Test
  void aColumnThatIsNewlyExcludedCostsNoEvent() {
    secrets.exclude(Map.of());
    start();
    secrets.rig.killNodes();
    secrets.sql("INSERT INTO cards VALUES ('visible', 'withheld')");
    secrets.exclude(Map.of("cards", List.of("pan")));
    start();

    assertThat(secrets.lanes("cards").getFirst().gap()).isNull();
  }

  @Test
  void exclusionsGoByNameIntoADatabaseWhoseTablesHaveEachOthersIds() {
    String orders =
        "CREATE TABLE orders (holder text, pan text); ALTER TABLE orders REPLICA IDENTITY FULL;"
            + " INSERT INTO orders VALUES ('visible', 'an honest pan')";
    String id = "SELECT '%s'::regclass::oid";
    secrets.sql(orders);
    start();
    secrets.sql("ALTER TABLE cards RENAME TO old_cards");
    secrets.awaitLive();
    String cardsId = secrets.server().query(id.formatted("old_cards"));

    secrets.replaceSource();
    secrets.sql(
        "DO $$ BEGIN WHILE lo_create(0)::bigint + 1 < %s LOOP END LOOP; END $$".formatted(cardsId));
    secrets.sql(
        orders,
        """
        CREATE TABLE old_cards (holder text, pan text);
        ALTER TABLE old_cards REPLICA IDENTITY FULL;
        INSERT INTO old_cards VALUES ('visible', 'withheld')
        """,
        "INSERT INTO orders VALUES ('visible', 'a restored pan')");
    assertThat(secrets.server().query(id.formatted("orders"))).isEqualTo(cardsId);
    secrets.rig.startNodes();
    secrets.allowOnceItWaits("public.orders");
    secrets.allowOnceItWaits("public.old_cards");
    secrets.await("orders", lane -> lane.state() == TableState.LIVE && lane.digest().rows() == 2);
    secrets.awaitLive();

    assertThat(filesThatHold(secrets.rig, "a restored pan")).isNotEmpty();
    secrets.assertNoLeak();
  }

  @Test
  void aColumnThatIsRenamedAsideWhileTheSourceIsReplacedFailsItsTable() {
    start();
    secrets.replaceSource();
    secrets.createCards("cards");
    secrets.sql(ASIDE, "INSERT INTO cards VALUES ('visible', 'withheld', 'withheld')");
    secrets.rig.startNodes();

    secrets.await(
        "cards",
        lane -> String.valueOf(lane.error()).contains("pan_old") || lane.digest().rows() == 2);
    secrets.assertNoLeak();
    assertThat(secrets.lanes("cards").getFirst().error()).contains("pan_old");
  }

  @Test
  void aColumnThatIsRenamedAsideWhileTheSourceIsReplacedFailsEachBackupOfItsTable() {
    secrets.exclude(Map.of("cards", List.of("pan"), "listed_*", List.of("pan")));
    start();
    secrets.replaceSource();
    secrets.createCards("cards");
    secrets.sql(ASIDE, backUp("early"));
    secrets.rig.startNodes();
    secrets.await("cards", lane -> String.valueOf(lane.error()).contains("pan_old"));

    secrets.sql(backUp("late"), "ALTER TABLE cards DROP pan_old");

    for (String backup : List.of("bare_early", "listed_early", "bare_late", "listed_late")) {
      secrets.await(backup, lane -> lane.error() != null || lane.digest().rows() == 1);
      assertThat(secrets.lanes(backup).getFirst().error()).as(backup).contains("pan_old");
    }
    secrets.assertNoLeak();
  }

  @Test
  void aRestrictedTableThatTheNewSourceLacksHoldsNoLaterTableBack() {
    String create = "CREATE TABLE %s (id int PRIMARY KEY); ALTER TABLE %1$s REPLICA IDENTITY FULL";
    secrets.sql(create.formatted("orders"));
    start();
    secrets.replaceSource();
    secrets.sql(create.formatted("orders"), "INSERT INTO orders VALUES (1)");
    secrets.rig.startNodes();
    Recovery.awaitHalt(secrets.rig);
    assertThat(secrets.rig.run("status", "--wait-live=5").err()).contains("has been replaced");
    assertThat(Recovery.beginNewEpoch(secrets.rig, "has been replaced"))
        .containsSubsequence("Gone from the source, and emptied downstream:", "public.cards");
    secrets.await("orders", lane -> lane.state() == TableState.LIVE && lane.digest().rows() == 1);

    secrets.sql(create.formatted("later"), "INSERT INTO later VALUES (1)");

    secrets.await("later", lane -> lane.error() != null || lane.digest().rows() == 1);
    assertThat(secrets.lanes("later").getFirst().error()).isNull();
  }

  private static String backUp(String suffix) {
    return """
    CREATE TABLE bare_%s (holder text, pan_old text); CREATE TABLE listed_%1$s (LIKE cards);
    ALTER TABLE bare_%1$s REPLICA IDENTITY FULL; ALTER TABLE listed_%1$s REPLICA IDENTITY FULL;
    INSERT INTO bare_%1$s SELECT holder, pan_old FROM cards; INSERT INTO listed_%1$s TABLE cards
    """
        .formatted(suffix);
  }

  private void start() {
    secrets.rig.startNodes();
    secrets.awaitLive();
  }
}
