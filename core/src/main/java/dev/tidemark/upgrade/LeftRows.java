package dev.tidemark.upgrade;

import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Records in each lane which of its topic's rows have stayed after their table went. */
final class LeftRows implements Step {
  @Override
  public void apply(OldData old) {
    for (OldShard shard : old.shards()) {
      for (ObjectNode lane : shard.lanes()) {
        ObjectNode output = lane.withObjectProperty("output");
        long ownSeq = OldLanes.keeps(lane) ? ownSeq(lane) : 1;
        output.put("ownSeq", ownSeq);
        if (ownSeq > 1) {
          shard.changeReport(lane, report -> report.put("own_seq", ownSeq));
        }
        if (OldLanes.isRetired(lane)) {
          lane.withObjectProperty("work").put("excluded", wasExcluded(lane));
          if (!output.hasNonNull("inherited") && hasRows(output)) {
            output.put("left", true);
            shard.changeReport(lane, report -> report.put("closed", true));
          }
        }
      }
    }
  }

  /** The rows of the records below this were kept of earlier tables with the lane's name. */
  private static long ownSeq(ObjectNode lane) {
    JsonNode output = lane.path("output");
    if (!output.hasNonNull("capture") && isDropped(output) && OldLanes.isDebezium(lane)) {
      // Its table has yet to start above those rows.
      return output.at("/emitter/seq").asLong(0) + 1;
    }
    long stored = output.path("ownSeq").asLong(0);
    long counted =
        output.at("/count/records/fromSeq").asLong(output.at("/emitter/firstSeq").asLong(1));
    return stored != 0 ? stored : Math.max(1, Math.min(output.path("freshSeq").asLong(0), counted));
  }

  /** The rows of such a table can still be taken back, and kept ones cannot. */
  private static boolean wasExcluded(ObjectNode lane) {
    return !OldLanes.keeps(lane)
        && !isDropped(lane.path("output"))
        && !lane.at("/events/departure").asString("").equals("MOVED");
  }

  private static boolean isDropped(JsonNode output) {
    return output.path("rows").asString().startsWith("DROPPED");
  }

  private static boolean hasRows(JsonNode output) {
    return output.at("/emitter/digest").valueStream().anyMatch(part -> part.asLong() != 0)
        || !output.at("/count/is").asString().equals("Exact");
  }
}
