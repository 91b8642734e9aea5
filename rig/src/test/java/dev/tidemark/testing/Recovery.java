package dev.tidemark.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.kafka.Pipeline;
import java.util.Optional;

/** What an operator sees and does after a lost history. */
public final class Recovery {
  private Recovery() {}

  /** Waits until every shard has stopped, and returns what {@code status} then complains of. */
  public static String awaitHalt(Rig rig) {
    try (Pipeline pipeline = Pipeline.open(rig.config())) {
      Programs.await(
          "the pipeline has stopped",
          () ->
              halt(pipeline)
                  .filter(halt -> halt.isOfAll() || halt.shards().size() == pipeline.shards())
                  .isPresent());
    }
    CommandResult status = rig.run("status");
    assertThat(status.code()).isOne();
    assertThat(status.err()).contains("run tidemark new-epoch");
    return status.err();
  }

  /**
   * Waits for the stop, whose reason must have these words, and returns what the command prints.
   */
  public static String beginNewEpoch(Rig rig, String reason) {
    assertThat(awaitHalt(rig)).contains(reason);
    CommandResult result = rig.run("new-epoch", "--yes");
    result.succeeded();
    return result.out();
  }

  public static Optional<Halt> halt(Pipeline pipeline) {
    return pipeline.catalogLoss().isPresent()
        ? Optional.of(Halt.LOST_CATALOG)
        : pipeline.catalog().binding().flatMap(Catalog.Binding::halt);
  }
}
