package dev.tidemark.merge.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.bytes.Slice;
import dev.tidemark.merge.merger.MergerState;
import dev.tidemark.merge.merger.ScriptedMerger;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.output.Samples;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard of many tables saves only the lanes that have changed. */
public class PartialStatesTest {
  private static final int TABLES = 400;

  private final PartialStates states = new PartialStates(_ -> true);
  private ScriptedMerger shard;

  /** A whole state, a partial one that adds a table, and the whole state that those stand for. */
  public record Sample(Slice whole, Slice partial, Slice joined) {}

  public static Sample sample(Path spills, int tables) {
    PartialStatesTest test = new PartialStatesTest();
    test.open(spills);
    IntStream.range(TABLES, TABLES + tables).forEach(test::start);
    Slice whole = test.save();
    test.start(-1);
    return new Sample(whole, test.save(), Slice.of(test.checkpoint().encode()));
  }

  @BeforeEach
  void open(@TempDir Path spills) {
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
    IntStream.range(0, TABLES).forEach(this::start);
  }

  @Test
  void theLastPartialStateAndTheWholeOneGiveAllLanes() {
    Slice whole = save();
    start(7);
    save();
    start(-1);
    Slice partial = save();

    assertThat(PartialStates.decode(partial).merger().lanes()).hasSize(2);
    assertThat(PartialStates.join(whole, partial).map(Checkpoint::decode)).contains(checkpoint());
  }

  @Test
  void aPartialStateJoinsNoOtherWholeOne() {
    Slice older = Slice.of(checkpoint().encode());
    start(7);
    save();

    assertThat(PartialStates.join(older, save())).isEmpty();
  }

  @Test
  void aWholeStateFollowsOnceThePartialOnesHaveCostAsMuch() {
    int wholeBytes = save().length();
    long bytes = 0;
    int count = 0;
    for (Slice next = save(); PartialStates.isPartial(next); next = save()) {
      bytes += next.length();
      count++;
    }

    assertThat(count).isGreaterThan(5);
    assertThat(bytes).isBetween((long) wholeBytes, 2L * wholeBytes);
  }

  @Test
  void aWholeStateFollowsManyCommitsThatSavedNone() {
    save();
    IntStream.range(0, 300).forEach(_ -> states.encode(null));

    assertThat(PartialStates.isPartial(save())).isFalse();
  }

  private void start(int number) {
    Capture table = Samples.capture(Samples.placement("p", "t" + number, 0), Format.JSON);
    shard.mark(shard.startOf(table));
  }

  private Slice save() {
    return Slice.of(states.encode(checkpoint()));
  }

  private Checkpoint checkpoint() {
    return Checkpoint.FIRST.with(shard.state());
  }
}
