package dev.tidemark.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.checker.Verdict;
import dev.tidemark.load.Layout;
import dev.tidemark.load.RowShape;
import dev.tidemark.load.Table;
import dev.tidemark.load.Tidewater;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.LaneProgress.Gap;
import dev.tidemark.testing.MarkTrap;
import dev.tidemark.testing.Rig;
import dev.tidemark.testing.RigBuilder;
import dev.tidemark.testing.Stopwatch;
import dev.tidemark.testing.TestNode;
import dev.tidemark.testing.TestSource;
import dev.tidemark.testing.Watch;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * A pipeline under load whose copy is slowed so that it outlasts many faults. Once that is let
 * finish, the same faults can strike while it follows. Recovery times are printed, not asserted.
 */
final class Drill implements AutoCloseable {
  static final Table BIG = new Table("big", RowShape.ORDER, Layout.REPEATING, 400_000, 0.5);
  static final Table LANED = new Table("laned", RowShape.ORDER, Layout.KEYED, 20_000, 0.25);
  static final int WRITES_PER_SECOND = 2_000;

  final Rig rig;
  private final Watch watch;
  private final TestSource.Kind kind;
  private final AtomicReference<Consumer<TestNode>> atLow = new AtomicReference<>();
  private final AtomicReference<Consumer<TestNode>> atHigh = new AtomicReference<>();
  private final Map<Table, List<Gap>> firstGaps = new HashMap<>();
  private boolean copying = true;
  private int readersStruck;

  Drill(TestSource.Kind kind, Consumer<RigBuilder> changes) {
    this.kind = kind;
    RigBuilder plan =
        Rig.on(kind)
            .tables(Tidewater.tables(12, 3_000))
            .tables(BIG, LANED)
            .storeOptions("--visibility-delay-millis", "5")
            .set("tables.\"public.laned\".partitions", 3)
            .set("source.max_connections", 9)
            .set("source.max_read_mb_s", 0.3)
            .set("copy.chunk_mb", 0.03);
    changes.accept(plan);
    rig = plan.build();
    watch = rig.watch();
    rig.nodes().forEach(this::setTrap);
  }

  Drill start() {
    rig.startLoad(WRITES_PER_SECOND);
    rig.startNodes();
    watch.awaitCopyProgress(BIG);
    return this;
  }

  /** Lifts the cap on reading, by a rolling restart in the middle of the copy. */
  void finishCopy() {
    rig.set("source.max_read_mb_s", 0);
    rig.set("copy.chunk_mb", 1);
    rig.restartNodesInTurn();
    copying = false;
    assertNothingWasReadAgain();
  }

  /** The output is exact, and got there with no gap, no repair and no second copy. */
  void assertNothingWasReadAgain() {
    Verdict verdict = rig.assertExact();
    assertThat(verdict.gaps()).as("tables with a gap").isEqualTo(firstGaps.size());
    firstGaps.forEach((table, gaps) -> assertThat(gapsOf(table)).isEqualTo(gaps));
    assertThat(verdict.recopies()).as("copies after the first").isZero();
    assertThat(rig.nodes())
        .as("nodes that say otherwise")
        .noneMatch(node -> node.log().contains("copied again"));
  }

  List<Table> unstarted() {
    return rig.load().tables().stream()
        .filter(table -> watch.lanes(table).stream().allMatch(lane -> lane.generation() == 0))
        .toList();
  }

  /**
   * A table whose first start was left to a second coordinator may announce a gap from 0, as the
   * manual says. It must be over before the next fault, and stay as it is.
   */
  void allowFirstGap(Table table) {
    watch.await(
        table.name() + " has events",
        () -> {
          List<LaneProgress> lanes = watch.lanes(table);
          return !lanes.isEmpty()
              && lanes.size() == lanes.getFirst().placement().lanes()
              && lanes.stream().allMatch(lane -> lane.generation() != 0 && lane.eventsTo() == null);
        });
    List<Gap> gaps = gapsOf(table);
    if (!gaps.isEmpty()) {
      assertThat(gaps).allMatch(gap -> gap.from() == 0);
      firstGaps.put(table, gaps);
    }
  }

  private List<Gap> gapsOf(Table table) {
    return watch.lanes(table).stream().map(LaneProgress::gap).filter(Objects::nonNull).toList();
  }

  /** The cluster must go on while the fault lasts, and again after it has healed. */
  void strike(Fault fault, Role role) {
    Instant began;
    TestNode victim;
    if (role == Role.READER) {
      CompletableFuture<TestNode> struck = new CompletableFuture<>();
      (readersStruck++ % 2 == 0 ? atLow : atHigh)
          .set(node -> {
            fault.inflict(node);
            struck.complete(node);
          });
      watch.await("a reader is in a window", struck::isDone);
      began = Instant.now();
      victim = struck.join();
    } else {
      victim =
          role == Role.MERGER
              ? watch.mergerOf(BIG)
              : watch.nodeWith(role.name().toLowerCase(Locale.ROOT));
      String id = watch.idOf(victim);
      int shard = watch.lanes(BIG).getFirst().placement().shards().getFirst();
      began = Instant.now();
      fault.inflict(victim);
      if (fault.displaces(role)) {
        awaitSuccessor(fault, role, id, shard);
      }
    }
    awaitRecovery(fault + " " + role, began);
    fault.heal(victim);
    rig.startNodes();
    watch.awaitCaughtUp();
  }

  /** Prints how long after {@code began} every shard was emitting new commits again. */
  void awaitRecovery(String fault, Instant began) {
    watch.awaitCaughtUp();
    Stopwatch.print(fault, kind + (copying ? " copy" : " follow"), began);
    if (copying) {
      watch.awaitCopyProgress(BIG);
    }
  }

  /** A node may go on working until it is replaced, so the wait says little without the lag. */
  private void awaitSuccessor(Fault fault, Role role, String id, int shard) {
    LongSummaryStatistics lagMillis = new LongSummaryStatistics();
    watch.await(
        "a successor is " + role + " after " + fault,
        () -> {
          lagMillis.accept(watch.lagMillis());
          return watch.view().assignment().stream()
              .anyMatch(now -> !List.of("", id).contains(role.holder(now, shard)));
        });
    System.out.printf(
        "worst lag until %s %s is replaced: %d ms%n", fault, role, lagMillis.getMax());
  }

  private void setTrap(TestNode node) {
    new MarkTrap() {
      @Override
      public void afterLow(Mark.Low low) {
        spring(atLow, low);
      }

      @Override
      public void beforeHigh(Mark.High high) {
        spring(atHigh, high);
      }

      private void spring(AtomicReference<Consumer<TestNode>> trap, Mark.ForTable mark) {
        if (mark.placement().table().equals(BIG.tableName()) && node.running()) {
          Optional.ofNullable(trap.getAndSet(null)).ifPresent(action -> action.accept(node));
        }
      }
    }.setIn(node);
  }

  @Override
  public void close() {
    rig.close();
  }
}
