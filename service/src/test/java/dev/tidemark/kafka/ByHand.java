package dev.tidemark.kafka;

import dev.tidemark.model.table.Placement;
import dev.tidemark.source.SourceAdmin.Problem;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Does at once, on the caller's thread, what a coordinator does for the tables' topics. */
public final class ByHand {
  private ByHand() {}

  public static void createTopics(Pipeline pipeline, List<Placement> placements) {
    pipeline.tables().awaitLeaders(pipeline.tables().create(placements, Map.of()));
  }

  static void reviewTopics(Pipeline pipeline) {
    pipeline.tables().review();
  }

  static Optional<String> topicRefusal(Pipeline pipeline, Placement table) {
    return pipeline.tables().refusal(table.topic());
  }

  public static List<Problem> check(Pipeline pipeline) {
    return pipeline.check(List.of(), List.of(), _ -> false);
  }
}
