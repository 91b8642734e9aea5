package dev.tidemark.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.tidemark.bytes.Slice;
import dev.tidemark.checker.Verdict;
import dev.tidemark.load.Client;
import dev.tidemark.load.Database;
import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.load.Write;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Image;
import dev.tidemark.testing.MarkTrap;
import dev.tidemark.testing.Programs;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.Stopwatch;
import dev.tidemark.testing.TestNode;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.Watch;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A limit on the size of a node's files makes its spills fail as a full disk would. */
class FullDiskIT {
  private static final String REFUSAL = "File too large";
  private static final Table BULK = new Table("bulk", RowShape.WIDE, Layout.DISTINCT, 0, 0);

  @BeforeEach
  void needsPrlimit() {
    assumeTrue(Programs.installed("prlimit"), "prlimit is not installed");
  }

  @ParameterizedTest
  @EnumSource
  void aShardThatCannotSpillMovesToAnotherNode(TestSource.Kind kind) {
    Table hot = new Table("hot", RowShape.WIDE, Layout.DISTINCT, 500, 1);
    try (Rig rig = Rig.on(kind).tables(hot).set("shards", 16).build()) {
      AtomicBoolean holding = new AtomicBoolean();
      AtomicBoolean released = new AtomicBoolean();
      new MarkTrap() {
        @Override
        public void beforeHigh(Mark.High high) {
          holding.set(true);
          Programs.await("the window may end", released::get);
        }
      }.setIn(rig);
      rig.startNodes();
      rig.watch().await("a window is open", holding::get);
      TestNode full = rig.watch().mergerOf(hot);
      limitFiles(full, "262144");
      rig.startLoad(1_000);
      rig.watch().await("a spill fails", () -> full.log().contains(REFUSAL));
      Instant began = Instant.now();
      rig.watch().awaitCaughtUp();
      Stopwatch.print("a merger's spill disk is full", kind, began);
      assertThat(rig.watch().mergerOf(hot)).isNotSameAs(full);
      released.set(true);
      assertThat(rig.assertExact().recopies()).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aRelayThatCannotSpillMovesToAnotherNode(TestSource.Kind kind) {
    try (Rig rig = Rig.on(kind).tables(BULK).build()) {
      TestNode full = failTheRelay(rig);
      Instant began = Instant.now();
      rig.watch().awaitCaughtUp();
      Stopwatch.print("the relay's spill disk is full, until 40 MB are emitted", kind, began);
      assertThat(rig.watch().nodeWith("relay")).isNotSameAs(full);
      Verdict verdict = rig.assertExact();
      assertThat(verdict.gaps() + verdict.recopies()).isZero();
    }
  }

  @Tag("long")
  @Test
  void aNodeGetsNoWorkUntilItsDiskHasRoom() {
    try (Rig rig = Rig.on(TestSource.Kind.STORE).tables(BULK).build()) {
      TestNode full = failTheRelay(rig);
      Watch watch = rig.watch();
      String id = watch.idOf(full);
      BooleanSupplier merges = () -> watch.view().assignment().orElseThrow().mergers().contains(id);
      watch.await("its shards have moved", () -> !merges.getAsBoolean());
      Instant wellAfterItsRest = Instant.now().plusSeconds(90);
      watch.await(
          "its rest is over",
          () -> {
            assertThat(merges.getAsBoolean()).as("it has a shard again").isFalse();
            return Instant.now().isAfter(wellAfterItsRest);
          });
      assertThat(rig.run("status").out()).contains(REFUSAL);
      limitFiles(full, "unlimited");
      watch.await("it has a shard again", merges);
      assertThat(rig.assertExact().recopies()).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void followingGoesOnWhileNoReaderCanSpill(TestSource.Kind kind) {
    Table tie = new Table("tie", RowShape.WIDE, Layout.DISTINCT, 0, 0);
    Table small = new Table("small", RowShape.ORDER, Layout.KEYED, 1_000, 1);
    try (Rig rig = Rig.on(kind).tables(tie, small).nodes(2).build()) {
      fillWithATie(rig, tie);
      AtomicBoolean limited = new AtomicBoolean();
      new MarkTrap() {
        @Override
        public void beforeLow(Mark.Low low) {
          Programs.await("the disks are full", limited::get);
        }
      }.setIn(rig);
      rig.startLoad(500);
      rig.startNodes();
      rig.nodes().forEach(node -> limitFiles(node, "262144"));
      limited.set(true);
      rig.watch()
          .await(
              "a spill fails", () -> rig.nodes().stream().anyMatch(n -> n.log().contains(REFUSAL)));
      rig.watch().await("the small table is live", () -> rig.watch().isIn(small, TableState.LIVE));
      rig.watch().awaitCaughtUp();
      assertThat(rig.watch().isIn(tie, TableState.COPYING)).isTrue();

      Instant began = Instant.now();
      rig.nodes().forEach(node -> limitFiles(node, "unlimited"));
      rig.watch().await("the tie is live", () -> rig.watch().isIn(tie, TableState.LIVE));
      Stopwatch.print("every reader's spill disk is full, until 80 MB are copied", kind, began);
      assertThat(rig.assertExact().recopies()).isZero();
    }
  }

  /** Fills the relay's disk, and commits a transaction that the relay must spill. */
  private static TestNode failTheRelay(Rig rig) {
    rig.startNodes();
    rig.assertExact();
    TestNode full = rig.watch().nodeWith("relay");
    limitFiles(full, "262144");
    String document = "x".repeat(2_000);
    rig.commit(
        LongStream.range(0, 20_000)
            .mapToObj(number -> new Write.Insert(BULK, wideRow(number, document)))
            .toArray(Write[]::new));
    rig.watch().await("a spill fails", () -> full.log().contains(REFUSAL));
    return full;
  }

  private static Slice wideRow(long id, String text) {
    return Image.of(List.of(Long.toString(id), "1", "2027-01-05 00:00:00+00", text));
  }

  /**
   * The tie is larger than a node's memory for reads. It is a small part of the rows, or the table
   * would be read in one scan, whose runs go to Kafka and not to the disk.
   */
  private static void fillWithATie(Rig rig, Table table) {
    String document = "x".repeat(2_000);
    try (Client client = Database.at(rig.source().url()).connect()) {
      for (long first = 0; first < 320_000; first += 40_000) {
        client.fill(
            table,
            first,
            first + 40_000,
            number -> number % 8 == 0 ? wideRow(160_000, number + document) : wideRow(number, ""));
      }
    }
  }

  private static void limitFiles(TestNode node, String bytes) {
    Programs.run("prlimit", "--pid", Long.toString(node.process().pid()), "--fsize=" + bytes + ":");
  }
}
