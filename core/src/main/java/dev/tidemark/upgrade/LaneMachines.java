package dev.tidemark.upgrade;

import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.Shape;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Turns each lane's flags into the four states that a merger has now. It comes after every step
 * that reads or changes lanes in their earlier form.
 */
final class LaneMachines implements Step {
  @Override
  public void apply(OldData old) {
    for (ObjectNode lane : old.lanes()) {
      if (!lane.path("damage").asString("NONE").equals("NONE")
          || lane.at("/debts/restatement").asBoolean(false)) {
        throw new RefusedException(
            Trees.table(lane)
                + " is recovering from a loss; run the old nodes until tidemark status --wait-live succeeds");
      }
      if (flag(lane, "paused")) {
        old.shards()
            .forEach(shard ->
                shard.merger().withArrayProperty("pausedTables").add(Trees.of(Trees.table(lane))));
      }
      ObjectNode next = convert(lane);
      lane.retain("placement", "generation", "gap", "fingerprint", "watch", "alteredBy");
      lane.setAll(next);
    }
  }

  private static ObjectNode convert(ObjectNode lane) {
    ObjectNode next = Trees.object();
    boolean started = lane.hasNonNull("capture") && !flag(lane, "unstarted");
    ObjectNode output = next.putObject("output");
    output.set("emitter", lane.get("ledger"));
    output.put("rows", started ? rows(lane) : inheritedRows(lane));
    output.set("count", count(lane, started));
    if (started) {
      Capture capture = Trees.as(lane.get("capture"), Capture.class);
      output.set("capture", lane.get("capture"));
      boolean debezium = capture.settings().format() == Format.DEBEZIUM;
      output.put("freshSeq", debezium ? number(lane, "/freshSeq") : 0);
      if (lane.hasNonNull("nextShape")) {
        next.set(
            "table",
            Trees.of(capture.with(Trees.as(lane.get("nextShape"), Shape.class), List.of())));
      }
    } else if (lane.hasNonNull("capture")) {
      next.set("table", lane.get("capture"));
    }
    next.set("events", events(lane));
    next.set("work", work(lane));
    if (next.at("/work/is").asString().equals("Copying")) {
      boolean retracts = lane.at("/copy/terms/mode").asString().equals("RETRACT");
      next.set(retracts ? "retraction" : "copy", lane.get("copy"));
    }
    return next;
  }

  private static ObjectNode work(ObjectNode lane) {
    // A repair that may only await a check of its siblings' keys has nothing left to end it.
    if (isUnreadable(lane)
        || (lane.hasNonNull("copy") && number(lane, "/debts/uncheckedSeq") != 0)) {
      return state("Pending");
    }
    return switch (lane.get("state").asString()) {
      case "COPYING" -> state("Copying");
      case "REPAIRING" -> state("Copying").put("repairing", true);
      case "LIVE" -> state("Live");
      case "FAILED" -> state("Failed").setAll((ObjectNode) lane.get("failure"));
      case "RETIRED" -> state("Retired").put("incomplete", flag(lane, "incomplete"));
      default -> state("Pending").put("approved", flag(lane, "approved"));
    };
  }

  private static ObjectNode events(ObjectNode lane) {
    long to = number(lane, "/followedToPos");
    if (flag(lane, "following")) {
      return flag(lane, "joining") ? state("Joining").put("to", to) : state("Steady");
    }
    if (!flag(lane, "vacant")) {
      return number(lane, "/generation") == 0 ? state("Unseen") : state("Missing").put("to", to);
    }
    String gone = flag(lane, "dropped") ? "DROPPED" : "RENAMED";
    return state("Vacant").put("to", to).put("departure", is(lane, "RETIRED") ? "RETIRED" : gone);
  }

  private static String rows(ObjectNode lane) {
    if (is(lane, "LIVE")) {
      return "STANDING";
    }
    if (!flag(lane, "written")) {
      return "NONE";
    }
    if (flag(lane, "disowned") || number(lane, "/debts/abandonedSeq") != 0) {
      return "OWED";
    }
    String dropped = flag(lane, "incomplete") ? "DROPPED_IN_DOUBT" : "DROPPED";
    return flag(lane, "dropped") ? dropped : "STANDING";
  }

  /** Those of a forgotten table of its name. */
  private static String inheritedRows(ObjectNode lane) {
    return number(lane, "/freshSeq") != 0 || flag(lane, "owesTruncate")
        ? "DROPPED_IN_DOUBT"
        : "NONE";
  }

  private static ObjectNode count(ObjectNode lane, boolean started) {
    long abandonedSeq = number(lane, "/debts/abandonedSeq");
    if (number(lane, "/refusedMillis") != 0) {
      return state("Lost")
          .put("reason", "Kafka has lost or refused its records; run tidemark resnapshot --fresh");
    }
    if (isUnreadable(lane)) {
      return state("Unreadable");
    }
    if (started && (abandonedSeq != 0 || flag(lane, "owesTruncate"))) {
      ObjectNode count = state("GivenUp");
      count.putObject("records").put("fromSeq", Math.max(1, abandonedSeq)).put("neededSeq", 0);
      return count;
    }
    return state("Exact");
  }

  /** It had failed for want of a truncate, which its next start may now have. */
  private static boolean isUnreadable(ObjectNode lane) {
    return lane.at("/failure/reason").asString("").contains("cannot be read back from its topic");
  }

  private static ObjectNode state(String name) {
    return Trees.object().put("is", name);
  }

  private static boolean is(JsonNode lane, String state) {
    return lane.get("state").asString().equals(state);
  }

  private static boolean flag(JsonNode lane, String name) {
    return lane.path(name).asBoolean(false);
  }

  private static long number(JsonNode lane, String pointer) {
    return lane.at(pointer).asLong(0);
  }
}
