package dev.tidemark.merge.merger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.KnownIssue;
import dev.tidemark.copy.task.Repair.Abandoned;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.Samples;
import dev.tidemark.source.Description;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a lost history, a leaf under "keep" has begun to delete its keys before its new copy. */
class KeptDebtTest {
  private static final Placement LEAF =
      new Placement(
              new TableName("public", "leaf"),
              "p.public.root",
              true,
              List.of(0),
              List.of(new TableName("public", "root")))
          .inFamily(List.of(0), null);
  private static final Capture KEPT = Samples.capture(LEAF, Format.DEBEZIUM).keepingOnDrop();

  private ScriptedMerger shard;

  @BeforeEach
  void start(@TempDir Path spills) {
    Debt debt = new Debt(KEPT, null, new Abandoned(1, null, false, 0));
    shard = new ScriptedMerger(spills, MergerState.blank(0, false, List.of(debt), 5000));
    Shape attached = KEPT.shape().withAttachment(new Attachment(5, "1", false, true));
    shard.mark(shard.startOf(KEPT.with(attached, List.of())));
    assertThat(shard.lane().retracting()).isTrue();
  }

  @Test
  @KnownIssue("a kept table that goes as it is copied after a new epoch leaves no rows")
  void itsDetachEndsTheDeletes() {
    Shape detached = KEPT.shape().withAttachment(Attachment.NONE);
    shard.commit(new Entry.Altered(1, 7, new Description.Usable(detached), false));
    shard.mark(Mark.Retire.ofMove(LEAF, true, false));

    assertThat(shard.lane().retracting()).isFalse();
  }
}
