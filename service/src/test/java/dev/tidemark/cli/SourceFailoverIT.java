package dev.tidemark.cli;

import static dev.tidemark.cli.ServerPair.STANDBY_SLOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.config.Config;
import dev.tidemark.local.Ports;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.status.StatusReader;
import dev.tidemark.testing.PostgresServer;
import dev.tidemark.testing.Programs;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Standbys are promoted under writes. Each write adds a row with a new number to {@code ledger},
 * and trades one of the many identical rows of the keyless {@code scans} for another.
 */
class SourceFailoverIT {
  private static final String SLOT = "tidemark_orders";

  private final AtomicLong numbers = new AtomicLong();
  @TempDir private Path directory;
  private ServerPair pair;
  private Operator operator;
  private StatusReader reader;
  private Thread writer;
  private volatile boolean writing;

  @AfterEach
  void stop() throws Exception {
    stopWriting();
    reader.close();
    operator.close();
    pair.close();
  }

  @Test
  void aSwitchoverInMidCopyAndALossOfPowerLoseNoEvent() throws Exception {
    failOver(2);
  }

  @Test
  @Tag("long")
  void tenFailoversLoseNoEvent() throws Exception {
    failOver(10);
  }

  private void failOver(int times) throws Exception {
    start(new ServerPair("sync_replication_slots = on"), "max_read_mb_s = 0.5");
    operator.ok("pause", "scans");
    assertThat(operator.ok("check")).contains("a failover would lose events");
    ServerPair.set(pair.primary(), "synchronized_standby_slots", STANDBY_SLOT);
    List<Object> before = gapsAndGenerations();

    for (int round = 0; round < times; round++) {
      awaitStatus("a failover would lose no event");
      assertThat(operator.ok("check")).contains("a failover would lose no event");
      if (round == 0) {
        operator.ok("resume", "scans");
        Programs.await("the copy has begun", () -> lane("scans").copiedRows() > 0);
        assertThat(lane("scans").state()).hasToString("COPYING");
      }
      PostgresServer former = pair.primary();
      boolean clean = round % 2 == 0;
      if (clean) {
        former.stop();
      } else {
        pair.cutOff(former, true);
        former.crash();
      }
      ServerPair.set(pair.standby(), "synchronized_standby_slots", "");
      promoteAndAwaitOutput();
      // After a clean stop the former primary still has its own slot, which is in the copy's way.
      if (clean) {
        former.follow(pair.primary(), STANDBY_SLOT, "sync_replication_slots = on");
      } else {
        former.rebuildFrom(pair.primary(), STANDBY_SLOT, "sync_replication_slots = on");
        pair.cutOff(former, false);
      }
      ServerPair.set(pair.primary(), "synchronized_standby_slots", STANDBY_SLOT);
    }

    assertExact();
    assertThat(insertEvents()).isEqualTo(ledger());
    assertThat(gapsAndGenerations()).isEqualTo(before);
  }

  @ParameterizedTest(name = "its log is {0} segments shorter")
  @ValueSource(ints = {0, 6})
  void commitsThatTheNewPrimaryLacksAreAnnouncedAndTakenBack(int segments) throws Exception {
    start(new ServerPair("sync_replication_slots = on"), "");
    awaitStatus("without waiting for");
    detachStandby();
    pair.primary()
        .execute(
            "SELECT pg_logical_emit_message(false, 'other', ''), pg_switch_wal();".repeat(segments)
                + "INSERT INTO ledger VALUES (-1)");
    long lostPos = Long.parseLong(pair.primary().query("SELECT pg_current_wal_lsn() - '0/0'"));
    operator.ok("status", "--wait-live=120");
    assertThat(insertEvents()).contains(-1L);

    pair.primary().crash();
    promoteAndAwaitOutput();

    assertExact();
    assertThat(ledger()).doesNotContain(-1L);
    assertEveryDifferenceLiesInTheGap();
    assertThat(lane("ledger").gap().from()).isLessThan(lostPos);
    assertThat(lane("ledger").gap().to()).isGreaterThan(lostPos);
  }

  @Test
  void aStandbyThatHasNotHeardOfTheLastEpochNeedsNoOperator() throws Exception {
    start(new ServerPair("sync_replication_slots = on"), "");
    awaitStatus("without waiting for");
    detachStandby();
    operator.ok("new-epoch", "--yes");
    operator.ok("status", "--wait-live=120");
    var bound = reader.pipeline().binding().orElseThrow();
    String keptBase = "SELECT tidemark_orders.seq_base(0)";
    assertThat(pair.primary().query(keptBase)).asLong().isEqualTo(bound.history().seqBase());
    assertThat(pair.standby().query(keptBase)).asLong().isZero();

    pair.primary().crash();
    promoteAndAwaitOutput();

    assertExact();
    assertThat(reader.pipeline().binding().orElseThrow().epoch()).isEqualTo(bound.epoch());
  }

  @Test
  void aSlotThatWasCopiedByHandServesIfItIsBehindAndGivesAGapIfItIsAheadOrMissing()
      throws Exception {
    start(new ServerPair(), "");
    awaitStatus("has no usable copy of the slot");
    operator.ok("status", "--wait-live=120");
    List<Object> before = gapsAndGenerations();

    copySlotByHand();
    advanceTheCopy();
    switchOver();
    assertExact();
    assertThat(insertEvents()).isEqualTo(ledger());
    assertThat(gapsAndGenerations()).isEqualTo(before);

    startWriting();
    copySlotByHand();
    advanceTheCopy();
    operator.cluster().nodes().forEach(node -> node.kill());
    pair.primary().execute("INSERT INTO ledger VALUES (-1)");
    Programs.await(
        "the standby has it",
        () -> pair.standby().query("SELECT 1 FROM ledger WHERE number = -1") != null);
    pair.standby()
        .execute("SELECT pg_replication_slot_advance('" + SLOT + "', pg_last_wal_replay_lsn())");
    pair.primary().stop();
    pair.promote();
    operator.ok("up", "--nodes=2");
    assertExact();
    assertThat(insertEvents()).doesNotContain(-1L);
    assertEveryDifferenceLiesInTheGap();

    LaneProgress.Gap earlier = lane("ledger").gap();
    pair.standby().rebuildFrom(pair.primary(), STANDBY_SLOT);
    startWriting();
    switchOver();
    assertExact();
    assertThat(lane("ledger").gap().to()).isGreaterThan(earlier.to());
  }

  @Test
  void aFormerPrimaryThatStillAnswersIsLeft() throws Exception {
    start(new ServerPair("sync_replication_slots = on"), "");
    operator.ok("status", "--wait-live=120");

    pair.promote();
    stopWriting();
    startWriting();

    awaitStatus("is a former primary");
    assertExact();
  }

  private void start(ServerPair servers, String sourceSetting) throws IOException {
    pair = servers;
    pair.primary()
        .execute(
            "CREATE TABLE ledger (number bigint)",
            "CREATE TABLE scans (depot int, code text)",
            "CREATE INDEX ON scans (depot)",
            "INSERT INTO scans SELECT n % 5000, repeat('x', 80) FROM generate_series(1, 50000) n",
            "ALTER TABLE ledger REPLICA IDENTITY FULL; ALTER TABLE scans REPLICA IDENTITY FULL",
            "ANALYZE");
    String toml =
        """
        name = "orders"
        shards = 2
        kafka = { bootstrap = "%s", embedded = true }
        copy.chunk_mb = 0.1
        [source]
        url = "%s"
        %s
        """
            .formatted(Ports.freeAddress(), pair.url(), sourceSetting);
    operator = new Operator(directory);
    operator.configure(toml);
    operator.ok("up", "--nodes=2");
    reader = new StatusReader(Config.parse(toml));
    Programs.await(
        "the ledger is live",
        () ->
            operator.status().get("tables").valueStream().anyMatch(SourceFailoverIT::isLiveLedger));
    startWriting();
  }

  private static boolean isLiveLedger(JsonNode table) {
    return table.get("name").asString().equals("public.ledger")
        && table.get("state").asString().equals("live");
  }

  private void startWriting() {
    writing = true;
    writer = Thread.ofPlatform().daemon().start(this::write);
  }

  private void stopWriting() throws InterruptedException {
    writing = false;
    writer.join();
  }

  private void write() {
    while (writing) {
      try (Connection connection = pair.primary().connect();
          Statement statement = connection.createStatement()) {
        while (writing) {
          statement.execute(
              """
              BEGIN; INSERT INTO ledger VALUES (%d);
              UPDATE scans SET depot = (depot * 7 + 1) %% 5000
              WHERE ctid = (SELECT ctid FROM scans WHERE depot = %1$d %% 5000 LIMIT 1); COMMIT
              """
                  .formatted(numbers.incrementAndGet()));
          Programs.sleep(Duration.ofMillis(1));
        }
      } catch (SQLException betweenPrimaries) {
        Programs.sleep(Duration.ofMillis(20));
      }
    }
  }

  /**
   * Copies the slot's file while the standby is down, as Patroni does. The copy then falls behind.
   */
  private void copySlotByHand() {
    Path slot = Path.of("pg_replslot", SLOT);
    pair.standby().stop();
    Programs.copy(
        pair.primary().dataDirectory().resolve(slot), pair.standby().dataDirectory().resolve(slot));
    pair.standby().resume();
    operator.ok("status", "--wait-live=120");
  }

  /**
   * Follows the primary's slot until the copy restarts from a snapshot that it has saved itself.
   */
  private void advanceTheCopy() {
    String slot = " FROM pg_replication_slots WHERE slot_name = '" + SLOT + "'";
    String copied = pair.standby().query("SELECT restart_lsn" + slot);
    Programs.await(
        "the copy has a restart point of its own",
        () -> {
          pair.primary().execute("CHECKPOINT");
          String confirmed = pair.primary().query("SELECT confirmed_flush_lsn" + slot);
          pair.standby()
              .execute("SELECT pg_replication_slot_advance('%s', '%s')".formatted(SLOT, confirmed));
          return !pair.standby().query("SELECT restart_lsn" + slot).equals(copied);
        });
    operator.ok("status", "--wait-live=120");
  }

  private void switchOver() {
    PostgresServer former = pair.primary();
    former.stop();
    promoteAndAwaitOutput();
    former.follow(pair.primary(), STANDBY_SLOT);
  }

  private void detachStandby() {
    ServerPair.set(pair.standby(), "primary_conninfo", "");
    Programs.await(
        "the standby is detached",
        () -> pair.standby().query("SELECT 1 FROM pg_stat_wal_receiver") == null);
  }

  private void promoteAndAwaitOutput() {
    pair.promote();
    long promotedMillis = System.currentTimeMillis();
    Programs.await(
        "the output has a commit of the new primary",
        () -> Stream.of(0, 1).allMatch(shard -> commitMillis(shard) > promotedMillis));
    System.out.printf(
        "Output moved %d ms after the promotion%n", System.currentTimeMillis() - promotedMillis);
  }

  private long commitMillis(int shard) {
    return reader.pipeline().progress().shard(shard).orElseThrow().commitMicros() / 1000;
  }

  private void awaitStatus(String text) {
    Programs.await("status says: " + text, () -> operator.ok("status").contains(text));
  }

  private void assertExact() throws InterruptedException {
    stopWriting();
    operator.ok("status", "--wait-live=120");
    operator.ok("verify");
  }

  /** The events before the gap and after it are those of the rows, with no hole and no truncate. */
  private void assertEveryDifferenceLiesInTheGap() {
    LaneProgress.Gap gap = lane("ledger").gap();
    List<JsonNode> records = operator.tail("ledger");
    assertThat(records).noneMatch(record -> record.get("op").asString().equals("truncate"));
    assertThat(records).map(record -> record.get("pos").asLong()).isSorted();
    List<Long> outside =
        records.stream()
            .filter(record -> record.get("op").asString().equals("insert"))
            .filter(record -> record.get("pos").asLong() <= gap.from())
            .map(record -> record.at("/after/number").asLong())
            .toList();
    assertThat(outside)
        .isNotEmpty()
        .isEqualTo(ledger().stream().filter(n -> n > 0).limit(outside.size()).toList());
  }

  private List<Long> insertEvents() {
    return operator.tail("ledger").stream()
        .filter(record -> record.get("op").asString().equals("insert"))
        .map(record -> record.at("/after/number").asLong())
        .toList();
  }

  private List<Long> ledger() {
    String all =
        pair.primary().query("SELECT string_agg(number::text, ',' ORDER BY number) FROM ledger");
    return Arrays.stream(all.split(",", -1)).map(Long::valueOf).toList();
  }

  private List<Object> gapsAndGenerations() {
    return Stream.of(lane("ledger"), lane("scans"))
        .<Object>map(lane -> Arrays.asList(lane.gap(), lane.generation()))
        .toList();
  }

  private LaneProgress lane(String table) {
    return reader
        .pipeline()
        .progress()
        .lanes(reader.placements().get("public." + table))
        .getFirst();
  }
}
