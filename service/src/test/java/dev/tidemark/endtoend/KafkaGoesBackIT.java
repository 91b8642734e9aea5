package dev.tidemark.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cluster.coordinator.tables.NewTablePlacer;
import dev.tidemark.config.Sources;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.relay.Relay;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.PostgresUrl;
import dev.tidemark.testing.BrokerBackup;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.TestNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The broker's whole disk is put back, so that only the source knows how far the catalog had come.
 */
class KafkaGoesBackIT {
  private static final String REACH = "SELECT tidemark_rig.catalog_reach(0)";
  private static final String CONFIRMED =
      "SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots WHERE slot_name = 'tidemark_rig'";

  @AutoClose private final Secrets secrets = new Secrets(1);
  private final Rig rig = secrets.rig;

  private final BrokerBackup backup = new BrokerBackup(rig);

  @ParameterizedTest(name = "to before the pipeline: {0}")
  @ValueSource(booleans = {true, false})
  void exclusionsThatOnlyTheCatalogKnewWaitForTheOperator(boolean wholly) {
    secrets.createCards("cards");
    secrets.exclude(Map.of("cards", List.of("pan"), "pay*", List.of("pan")));
    if (!wholly) {
      start();
    }
    backup.take();
    secrets.createCards("payees");
    start();
    secrets.sql("ALTER TABLE payees RENAME pan TO pan_old; ALTER TABLE payees ADD pan text");
    secrets.await("payees", lane -> String.valueOf(lane.error()).contains("pan_old"));
    secrets.createCards("spare");
    secrets.await("spare", lane -> lane.error() != null);
    backup.putBack();

    Programs.await(
        "the node has stopped or copied",
        () ->
            rig.nodes().getLast().log().contains("new-epoch")
                || rig.run("tail", "payees").out().contains("visible"));
    assertThat(rig.run("tail", "payees").out()).doesNotContain("withheld");
    assertThat(rig.run("check").out()).contains("new-epoch");

    rig.killNodes();
    secrets.exclude(Map.of("cards", List.of("pan"), "pay*", List.of("pan", "pan_old")));
    rig.nodes().forEach(TestNode::start);
    rig.run("new-epoch", "--yes").succeeded();
    allowOnceItWaits("payees");
    Programs.await("payees is copied", () -> rig.run("tail", "payees").out().contains("visible"));
    Programs.await(
        "spare is held back",
        () -> rig.run("status").out().contains("public.spare has the column"));
    assertThat(Secrets.filesThatHold(rig, "withheld")).isEmpty();
  }

  @Test
  void exclusionsThatOnlyTheCatalogKnewWaitEvenIfALostHistoryIsToRestartByItself() {
    rig.set("on_lost_history", "restart");
    secrets.createCards("cards");
    secrets.exclude(Map.of("cards", List.of("pan")));
    backup.take();
    start();
    secrets.sql("ALTER TABLE cards RENAME pan TO pan_old; ALTER TABLE cards ADD pan text");
    secrets.await("cards", lane -> String.valueOf(lane.error()).contains("pan_old"));
    backup.putBack();

    Programs.await(
        "the node has declined or copied",
        () ->
            rig.nodes().getLast().log().contains("nothing restarts")
                || rig.run("tail", "cards").out().contains("visible"));
    assertThat(Secrets.filesThatHold(rig, "withheld")).isEmpty();
    assertThat(rig.run("new-epoch").out()).contains("are in holder, pan_old of public.cards");

    secrets.sql("CREATE TABLE extract AS SELECT pan_old FROM cards");
    rig.run("new-epoch", "--yes").succeeded();
    Programs.await(
        "cards waits or is copied",
        () -> waits("cards") || rig.run("tail", "cards").out().contains("visible"));
    assertThat(Secrets.filesThatHold(rig, "withheld")).isEmpty();
    rig.killNodes();
    secrets.exclude(Map.of("cards", List.of("pan", "pan_old")));
    rig.nodes().forEach(TestNode::start);
    allowOnceItWaits("cards");
    Programs.await(
        "extract waits", () -> rig.run("status").out().contains("public.extract has the column"));
    Programs.await("cards is copied", () -> rig.run("tail", "cards").out().contains("visible"));
    assertThat(Secrets.filesThatHold(rig, "withheld")).isEmpty();
  }

  @Test
  void aRelayWithNoCoordinatorLeavesProofOfWhatItHasLearned() {
    secrets.createCards("cards");
    secrets.exclude(Map.of("cards", List.of("pan")));
    start();
    rig.killNodes();

    try (Pipeline pipeline = Pipeline.open(rig.config())) {
      Catalog catalog = pipeline.catalog();
      var placer = new NewTablePlacer(rig.config(), catalog, pipeline.shards());
      Source source = Sources.open(rig.config(), catalog);
      try (Relay relay =
          new Relay(
              source,
              "lone",
              pipeline.journalWriter(),
              catalog,
              pipeline.progressSoFar(),
              placer,
              rig.directory(),
              Relay.SPLIT_BYTES)) {
        relayAllSoFar(relay);
        secrets.sql("ALTER TABLE cards RENAME pan TO pan_old; ALTER TABLE cards ADD pan text");
        relayAllSoFar(relay);
      }

      assertThat(catalog.gates().toString()).contains("pan_old");
      assertThat(number(REACH)).isEqualTo(catalog.reach());
    }
  }

  @Test
  void aRelayThatGetsNoConnectionForItsProofGoesOnWithoutConfirming() {
    secrets.createCards("cards");
    secrets.exclude(Map.of("cards", List.of("pan")));
    start();
    rig.killNodes();
    // It would go on, and keep its place, if it saw the relay's connection before it ends.
    Programs.await(
        "the dead node's watchdog has ended",
        () ->
            number(
                    "SELECT count(*) FROM pg_stat_activity WHERE application_name ^@ 'tidemark_rig '")
                == 0);

    try (Pipeline pipeline = Pipeline.open(rig.config())) {
      Catalog catalog = pipeline.catalog();
      var placer = new NewTablePlacer(rig.config(), catalog, pipeline.shards());
      Source source = Sources.open(rig.config(), catalog);
      try (Relay relay =
          new Relay(
              source,
              "lone",
              pipeline.journalWriter(),
              catalog,
              pipeline.progressSoFar(),
              placer,
              rig.directory(),
              Relay.SPLIT_BYTES)) {
        relayAllSoFar(relay);
        List<Database> crowd = new ArrayList<>();
        try {
          Database application = takeEveryConnection(crowd, relay);
          application.execute(
              "ALTER TABLE public.cards RENAME pan TO pan_old; ALTER TABLE public.cards ADD pan text");
          long renamed = application.number("SELECT pg_current_wal_insert_lsn() - '0/0'");
          for (int round = 0; round < 10; round++) {
            String holder = "holder " + round;
            application.execute("INSERT INTO public.cards (holder) VALUES ('" + holder + "')");
            Programs.await(
                "the row is in the journal",
                () -> {
                  relay.step(System.currentTimeMillis());
                  return !Secrets.filesThatHold(rig, holder).isEmpty();
                });
          }
          assertThat(application.number(REACH)).isLessThan(catalog.reach());
          assertThat(application.number(CONFIRMED)).isLessThan(renamed);
          crowd.subList(1, crowd.size()).forEach(Database::close);
          Programs.await(
              "the server has room again",
              () -> application.number("SELECT count(*) FROM pg_stat_activity") < crowd.size() / 2);
        } finally {
          crowd.forEach(Database::close);
        }
        relayAllSoFar(relay);
      }

      assertThat(number(REACH)).isEqualTo(catalog.reach());
    }
  }

  @Test
  void aRenameStopsItsTableUntilTheConfigAloneWouldKeepTheColumnOut() {
    secrets.createCards("cards");
    secrets.exclude(Map.of("cards", List.of("pan")));
    backup.take();
    start();
    String migration = "ALTER TABLE cards RENAME pan TO pan_old; ALTER TABLE cards ADD pan text";
    secrets.sql(migration);
    secrets.await("cards", lane -> String.valueOf(lane.error()).contains("pan_old"));
    secrets.exclude(Map.of("cards", List.of("pan", "pan_old")));
    rig.restartNodesInTurn();
    secrets.awaitLive();
    secrets.replaceSource();
    secrets.createCards("cards");
    secrets.sql(migration);
    backup.putBack();

    Programs.await(
        "the node has stopped or copied",
        () ->
            rig.nodes().getLast().log().contains("new-epoch")
                || rig.run("tail", "cards").out().contains("visible"));
    assertThat(rig.run("tail", "cards").out()).doesNotContain("withheld");
  }

  private boolean waits(String table) {
    return rig.run("status").out().contains("in public." + table + ", an excluded column may");
  }

  private void allowOnceItWaits(String table) {
    rig.watch().awaitJoined();
    Programs.await(table + " waits", () -> waits(table));
    rig.run("allow", "public." + table).succeeded();
  }

  /** Returns one of them. Waits for backends that are on their way out, as they free a place. */
  private Database takeEveryConnection(List<Database> crowd, Relay relay) {
    var url = new PostgresUrl(secrets.server().url());
    crowd.add(Database.openAny(url, "crowd"));
    long places = crowd.getFirst().number("SHOW max_connections");
    Programs.await(
        "no connection is free",
        () -> {
          try {
            while (crowd.size() < places) {
              // A relay that is silent for some seconds loses its connection.
              relay.step(System.currentTimeMillis());
              crowd.add(Database.openAny(url, "crowd"));
            }
          } catch (SourceException e) {
            assertThat(e.isCrowded()).isTrue();
          }
          // The relay keeps one, on which it asks for its rights.
          return crowd.size() == places - 1;
        });
    return crowd.getFirst();
  }

  private void relayAllSoFar(Relay relay) {
    long end = number("SELECT pg_current_wal_insert_lsn() - '0/0'");
    Programs.await(
        "the relay has confirmed",
        () -> {
          secrets.sql("INSERT INTO cards (holder) VALUES ('visible')");
          relay.step(System.currentTimeMillis());
          return number(CONFIRMED) >= end;
        });
  }

  private long number(String sql) {
    return Long.parseLong(secrets.server().query(sql));
  }

  private void start() {
    rig.startNodes();
    secrets.awaitLive();
  }
}
