package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.Mailbox;
import dev.tidemark.copy.planner.Planner;
import dev.tidemark.copy.task.Message;
import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.copy.task.Work.Fold;
import dev.tidemark.copy.task.Work.Scan;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Staged;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LatestProgress;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What is planned for a kept table of which only one lane has a debt. */
class OneBlankLaneTest implements Mailbox {
  private static final Placement TABLE = Samples.placement("p", "t", 0, 0);

  private final List<Object> ordered = new ArrayList<>();
  @TempDir private Path spills;
  private ScriptedMerger shard;

  @ParameterizedTest
  @EnumSource
  void itIsScannedThoughThePlanningLaneHasNothingToReplace(Format format) {
    start(format, 1);
    shard.mark(new Mark.Heartbeat(new Token(shard.pos + 2, List.of()), shard.pos));
    plan();

    assertThat(ordered).singleElement().isInstanceOf(Scan.class);
  }

  @Test
  void aFirstCopyThatIsCutOffIsNotTakenForOneWithRowsToDelete() {
    start(Format.DEBEZIUM, 0);
    shard.scan();
    long generation = shard.pos;
    shard.commit(new Entry.Altered(1, 7, new Description.Dropped(), false));
    Placement first = TABLE.only(0, 0);
    shard.mark(new Mark.Low(first, generation, 1, Range.ALL));
    Token token = new Token(shard.pos + 1, List.of());
    List<Staged> none = List.of(Staged.NOTHING);
    shard.mark(new Mark.High(first, generation, 1, token, Chunk.of(Range.ALL), none, true, true));
    plan();

    assertThat(ordered).singleElement().isInstanceOf(Fold.class);
  }

  private void start(Format format, int blankLane) {
    Column id = new Column("id", "int", Column.Kind.INTEGER, Column.Order.NUMBER, false, List.of());
    Shape shape = new Shape(TABLE.table(), 7, 1, List.of(id), List.of(0), List.of());
    Capture kept = new Capture(shape, TABLE, Settings.of(format), List.of(0)).keepingOnDrop();
    Debt debt = new Debt(kept, blankLane, null, new Abandoned(1, null, false, 0), Verdict.OPEN);
    shard = new ScriptedMerger(spills, MergerState.blank(0, false, List.of(debt), 5000));
    shard.mark(shard.startOf(kept));
  }

  private void plan() {
    LatestProgress progress = new LatestProgress();
    progress.add(shard.merger.report(shard.pos, true));
    Planner planner = new Planner(0, this, progress, null, new SplittableRandom(0), 1000, 1000);
    for (long millis = 0; millis < 2000 && ordered.isEmpty(); millis += 100) {
      planner.plan(shard.merger.copies(), shard.pos, shard.pos, millis);
    }
  }

  @Override
  public String self() {
    return "node";
  }

  @Override
  public void send(String node, int shardIndex, byte[] message) {
    if (Message.decode(message) instanceof Message.Order order) {
      ordered.add(order.task().work());
    }
  }

  @Override
  public Optional<Assignment> assignment() {
    return Optional.of(
        new Assignment("node", "node", List.of("node"), Map.of("node", 1), 0, Map.of()));
  }
}
