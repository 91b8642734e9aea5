package dev.tidemark.upgrade;

import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What earlier releases kept of dropped tables. */
final class OldTombstones {
  private OldTombstones() {}

  /** One that has used no seq. */
  static ObjectNode blank(ObjectNode placement) {
    ObjectNode blank = Trees.object();
    blank.set("placement", placement);
    for (JsonNode _ : placement.path("shards")) {
      blank.withArrayProperty("seqs").add(0);
      blank.withArrayProperty("earlySeqs").add(0);
    }
    return blank;
  }

  /** What two for the same name say together. It has the placement of the first. */
  static ObjectNode sum(ObjectNode one, ObjectNode other) {
    ObjectNode both = one.deepCopy();
    Set<Long> relations = new LinkedHashSet<>();
    ofBoth("relations", one, other).forEach(relation -> relations.add(relation.asLong()));
    relations.forEach(both.putArray("relations")::add);
    for (String key : new String[] {"seqs", "earlySeqs"}) {
      ArrayNode seqs = both.withArrayProperty(key);
      for (int lane = 0; lane < seqs.size(); lane++) {
        seqs.set(lane, Math.max(seqs.get(lane).asLong(), other.path(key).path(lane).asLong(0)));
      }
    }
    both.put(
        "leavesRows",
        one.path("leavesRows").asBoolean(false) || other.path("leavesRows").asBoolean(false));
    both.put("epoch", Math.max(one.path("epoch").asInt(0), other.path("epoch").asInt(0)));
    Set<JsonNode> kept = new TreeSet<>(Comparator.comparingInt(OldTombstones::lane));
    ofBoth("kept", one, other)
        .filter(rows -> rows.path("seq").asLong() == both.path("seqs").path(lane(rows)).asLong(-1))
        .forEach(kept::add);
    both.putArray("kept").addAll(kept);
    return both;
  }

  /** The rows that a lane's last report counts, as a tombstone has them. */
  static ObjectNode rowsOf(JsonNode report) {
    String digest = report.path("digest").asString();
    ObjectNode rows =
        Trees.object()
            .put("lane", report.path("lane").asInt())
            .put("firstSeq", report.path("first_seq").asLong())
            .put("seq", report.path("seq").asLong());
    rows.putObject("digest")
        .put("rows", report.path("rows").asLong())
        .put("high", HexFormat.fromHexDigitsToLong(digest, 0, 16))
        .put("low", HexFormat.fromHexDigitsToLong(digest, 16, 32));
    return rows;
  }

  private static int lane(JsonNode rows) {
    return rows.path("lane").asInt();
  }

  private static Stream<JsonNode> ofBoth(String key, JsonNode one, JsonNode other) {
    return Stream.concat(one.path(key).valueStream(), other.path(key).valueStream());
  }
}
