package dev.tidemark.upgrade;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Refuses the lanes that only an earlier release can lead on: those that are in the middle of
 * keeping rows, and those that go by a primary key which their table has lost.
 */
final class UnfinishedLanes implements Step {
  @Override
  public void apply(OldData old) {
    Set<String> unfinished = new TreeSet<>();
    for (ObjectNode lane : old.lanes()) {
      if (!OldLanes.isRetired(lane)) {
        obstacle(lane).ifPresent(what -> unfinished.add(Trees.table(lane) + " " + what));
      }
    }
    if (!unfinished.isEmpty()) {
      throw RefusedException.unfinished(unfinished);
    }
  }

  private static Optional<String> obstacle(ObjectNode lane) {
    List<ObjectNode> settings = OldLanes.settings(lane);
    String failure = lane.at("/work/reason").asString("");
    if (settings.stream().anyMatch(one -> one.hasNonNull("formerKey"))) {
      return Optional.of(
          "goes by a primary key that it has lost, so give it one again, or set another topic");
    } else if (failure.contains("--keep-rows") || failure.contains("--delete-rows")) {
      return Optional.of(RefusedException.ASKS);
    } else if (lane.at("/output/count").findValue("earlier") != null) {
      return Optional.of("has come back to its kept rows, so wait until it is live");
    } else if (!OldLanes.keeps(lane)) {
      return Optional.empty();
    } else if (isSwapping(lane)) {
      return Optional.of("has kept rows that are being replaced, so wait until it is live");
    }
    JsonNode output = lane.path("output");
    boolean isUndecided =
        output.hasNonNull("inherited")
            || (output.hasNonNull("capture")
                && output.path("rows").asString().startsWith("DROPPED"));
    return isUndecided
        ? Optional.of("has rows that may be kept, so wait until it is retired or live")
        : Optional.empty();
  }

  /** Whether its old rows are about to give way to new ones, or are doing so. */
  private static boolean isSwapping(ObjectNode lane) {
    JsonNode copy = lane.path("copy");
    return copy.at("/terms/mode").asString("").equals("REPLACE")
        || copy.hasNonNull("cutOff")
        || lane.at("/output/keptSeq").asLong(0) != 0
        || (copy.isObject() && lane.hasNonNull("retraction"));
  }
}
