package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A kept leaf is detached while only one of its two lanes is live, so only the other asks. */
@ParameterizedClass
@EnumSource(
    value = Format.class,
    names = {"JSON", "DEBEZIUM"})
class AnswersTest {
  private static final long RELATION = 7;
  private static final Attachment ATTACHED = new Attachment(5, "1", false, true);
  private static final Placement LEAF =
      new Placement(
              new TableName("public", "leaf"),
              "p.public.root",
              true,
              List.of(0, 1),
              List.of(new TableName("public", "root")))
          .with(Placement.Tie.ROOT);

  @Parameter private Format format;
  private ScriptedMerger shard;

  @BeforeEach
  void open(@TempDir Path spills) {
    shard = new ScriptedMerger(spills, MergerState.EMPTY);
    fill(RELATION);
  }

  @Test
  void theLaneThatHasRetiredDeletesItsRowsToo() {
    long askedAt = detach(RELATION);
    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);

    assertThat(rowsAfter(new Mark.Resnapshot(LEAF, false, askedAt))).isZero();
  }

  @Test
  void orKeepsThem() {
    assertThat(rowsAfter(new Mark.Resnapshot(LEAF, true, detach(RELATION)))).isPositive();
  }

  @Test
  void aLaneThatHadYetToAskTakesTheAnswerAndAsksNoMore() {
    shard.merger.gap(shard.pos, shard.pos += 50);

    assertThat(rowsAfter(new Mark.Resnapshot(LEAF, true, shard.pos))).isPositive();
  }

  @Test
  void anAnswerOfAnEarlierReleaseIsOnlyForTheLanesThatAsk() {
    detach(RELATION);

    assertThat(rowsAfter(new Mark.Resnapshot(LEAF, false))).isPositive();
  }

  @Test
  void aLateAnswerSparesTheRowsOfANamesake() {
    long askedAt = detach(RELATION);
    rowsAfter(new Mark.Resnapshot(LEAF, false, askedAt));
    fill(RELATION + 1);
    detach(RELATION + 1);

    assertThat(rowsAfter(new Mark.Resnapshot(LEAF, false, askedAt))).isPositive();
  }

  @Test
  void andThoseOfATableThatTheLaneStillFollows() {
    shard.mark(new Mark.Resnapshot(LEAF, false, shard.pos));
    shard.commit(new Entry.Altered(1, RELATION, new Description.Dropped(), false));

    assertThat(rowsAfter(new Mark.Resnapshot(LEAF))).isPositive();
  }

  @Test
  void theLaneThatHasAskedRetiresEvenIfTheOtherMissesTheAnswer() {
    shard.mark(new Mark.Resnapshot(LEAF));
    long askedAt = detach(RELATION);
    assertThat(shard.lane().error()).endsWith("--keep-rows");

    assertThat(rowsAfter(new Mark.Resnapshot(LEAF, false, askedAt))).isZero();
  }

  @Test
  @KnownIssue("--delete-rows misses a lane that an earlier loss of its shard has ended")
  void aLaneThatHasStartedBlankWithNoDebtDeletesItsRowsToo(@TempDir Path spills) {
    Tombstone ended = shard.lane().raise(Tombstone.of(LEAF, List.of()));
    shard = new ScriptedMerger(spills, MergerState.blank(0, false, List.of(), 1000));
    shard.mark(new Mark.Revive(ended));
    Token list = new Token(1000, List.of());
    shard.mark(new Mark.Retire(LEAF, shard.pos, true, false, list));
    shard.mark(new Mark.Resnapshot(LEAF, false, shard.pos));
    shard.mark(new Mark.Retire(LEAF, shard.pos, true, false, list));

    assertThat(shard.lane().retracting() || !shard.records.isEmpty()).as("they go").isTrue();
  }

  private void fill(long relation) {
    Capture table = capture(relation, ATTACHED);
    shard.mark(shard.startOf(table));
    shard.cover();
    IntStream.range(0, 20).forEach(_ -> shard.insert(table));
  }

  /** Returns where a lane that is not live asks. */
  private long detach(long relation) {
    Description alone = new Description.Usable(capture(relation, Attachment.NONE).shape());
    shard.commit(new Entry.Altered(1, relation, alone, false));
    shard.mark(Mark.Retire.ofMove(LEAF, true, false));
    return shard.pos;
  }

  /** The lane must retire, while the coordinator still sees rows in the other. */
  private long rowsAfter(Mark answer) {
    shard.mark(answer);
    shard.reopen();
    shard.mark(Mark.Retire.ofMove(LEAF, true, false));
    if (shard.lane().retracting()) {
      shard.cover();
      shard.mark(Mark.Retire.ofMove(LEAF, true, false));
    }
    assertThat(shard.lane().state()).isEqualTo(TableState.RETIRED);
    return shard.lane().digest().rows();
  }

  private Capture capture(long relation, Attachment attachment) {
    Capture plain = Samples.capture(LEAF, format).keepingOnDrop();
    Shape was = plain.shape();
    Shape shape = new Shape(was.name(), relation, 1, was.columns(), was.key(), List.of());
    return plain.with(shape.withAttachment(attachment), List.of());
  }
}
