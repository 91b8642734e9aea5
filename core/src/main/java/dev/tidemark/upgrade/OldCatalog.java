package dev.tidemark.upgrade;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.config.TopicTemplate;
import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Adds up the records of an earlier catalog, by the rules of 0.5.0, which read all before it. */
final class OldCatalog {
  /** Of the catalog and of checkpoints, in 0.5.0. */
  static final int LAST_VERSION = 4;

  /** Epochs that differ by a multiple of this are of one history of the source. */
  private static final int HISTORIES = 1 << 16;

  /** Up to 0.4.0, a table that kept its id in a new history went on by its old route. */
  private static final int FIRST_RENEWING = 4;

  private static final String UNKNOWN_TOPIC_ID = "AAAAAAAAAAAAAAAAAAAAAA";

  private record Route(long relation, ObjectNode placement) {}

  private final Map<TableName, ObjectNode> placements = new HashMap<>();
  private final Map<String, ObjectNode> takenTopics = new HashMap<>();
  private final Set<Route> routes = new LinkedHashSet<>();
  private final Map<TableName, ObjectNode> tombstones = new LinkedHashMap<>();
  private final ObjectNode claims = Trees.object();
  private final ObjectNode snapshot = Trees.object().put("archived", "");
  private final OldWithholdings withholdings = new OldWithholdings();
  private JsonNode binding = Trees.object().nullNode();

  private OldCatalog() {}

  /** {@code records} are by offset. */
  static ObjectNode fold(Map<Long, Slice> records) {
    OldCatalog folded = new OldCatalog();
    long snapshotOffset = -1;
    long next = 0;
    boolean lost = false;
    for (Map.Entry<Long, Slice> stored : records.entrySet()) {
      long offset = stored.getKey();
      lost |= offset != next;
      next = offset + 1;
      if (Envelope.version(stored.getValue()) > LAST_VERSION) {
        continue;
      }
      ObjectNode record = Trees.open("the catalog", stored.getValue());
      long basis = record.hasNonNull("basis") ? record.get("basis").asLong() : Long.MAX_VALUE;
      boolean replaces = record.hasNonNull("snapshot");
      if (replaces ? basis != offset - 1 : basis < snapshotOffset) {
        continue;
      }
      if (replaces) {
        folded = new OldCatalog();
        snapshotOffset = offset;
      }
      JsonNode before = folded.binding;
      folded.apply(record, Envelope.version(stored.getValue()) >= FIRST_RENEWING);
      lost &= !replaces && (folded.binding.equals(before) || !folded.isUnbound());
    }
    if (lost || folded.isUnbound()) {
      throw RefusedException.ofCatalog();
    }
    return folded.tree();
  }

  /** As after a loss, until a relay has begun a new epoch. */
  private boolean isUnbound() {
    return binding.isObject() && binding.path("identity").asString().isEmpty();
  }

  private void apply(ObjectNode record, boolean renewsRoutes) {
    boolean replaces = record.hasNonNull("snapshot");
    if (record.path("binding") instanceof ObjectNode offered && supersedes(offered)) {
      if (renewsRoutes
          && binding.isObject()
          && (epoch(offered) - epoch(binding)) % HISTORIES != 0) {
        forgetRelations();
      }
      binding = offered;
    }
    Trees.objects(record.path("withholdings"))
        .forEach(replaces ? withholdings::restore : withholdings::revise);
    if (record.path("snapshot") instanceof ObjectNode given) {
      snapshot.setAll(given.retain("archived", "formerNames"));
    }
    for (JsonNode route : record.path("routes")) {
      routes.add(new Route(route.path("relation").asLong(), place(route, record)));
    }
    for (ObjectNode dead : Trees.objects(record.path("tombstones"))) {
      ObjectNode placement = place(dead, record);
      if (!replaces) {
        dead.path("relations").forEach(one -> routes.remove(new Route(one.asLong(), placement)));
        withholdings.bury(dead);
      }
      ObjectNode earlier = tombstones.remove(Trees.table(dead));
      tombstones.put(
          Trees.table(dead),
          OldTombstones.sum(earlier == null ? OldTombstones.blank(placement) : earlier, dead));
    }
    if (record.path("claims") instanceof ObjectNode ids) {
      claims.setAll(ids);
    }
  }

  private boolean supersedes(JsonNode offered) {
    return !binding.isObject()
        || (epoch(offered) != epoch(binding)
            ? epoch(offered) > epoch(binding)
            : offered.path("revision").asInt(0) > binding.path("revision").asInt(0));
  }

  private static int epoch(JsonNode bound) {
    return bound.path("epoch").asInt();
  }

  private void forgetRelations() {
    List<Route> earlier = List.copyOf(routes);
    routes.clear();
    Map<Long, List<JsonNode>> names = new TreeMap<>();
    for (Route route : earlier) {
      routes.add(new Route(0, route.placement()));
      names
          .computeIfAbsent(route.relation(), _ -> new ArrayList<>())
          .add(route.placement().get("table"));
    }
    names.remove(0L);
    names.values().stream()
        .filter(own -> own.size() > 1)
        .forEach(own -> snapshot.withArrayProperty("formerNames").addArray().addAll(own));
    withholdings.forgetRelations();
  }

  private ObjectNode place(JsonNode placed, JsonNode record) {
    ObjectNode placement =
        placements.computeIfAbsent(
            Trees.table(placed),
            table -> reserveTopic(table, (ObjectNode) placed.get("placement")));
    if (!record.hasNonNull("claims") && !claims.has(topic(placement))) {
      claims.put(topic(placement), UNKNOWN_TOPIC_ID);
    }
    return placement;
  }

  private ObjectNode reserveTopic(TableName table, ObjectNode wanted) {
    boolean shared = wanted.path("shared").asBoolean();
    String owner = shared ? topic(wanted) : table.toString();
    ObjectNode placed = wanted;
    for (int attempt = 0; ; attempt++) {
      ObjectNode first = takenTopics.putIfAbsent(TopicTemplate.asKafkaSees(topic(placed)), placed);
      if (first == null
          || (shared && first.path("shared").asBoolean() && topic(first).equals(topic(placed)))) {
        return placed;
      }
      placed =
          wanted.deepCopy().put("topic", TopicTemplate.withSuffix(topic(wanted), owner, attempt));
    }
  }

  private static String topic(JsonNode placement) {
    return placement.path("topic").asString();
  }

  private ObjectNode tree() {
    ObjectNode tree = Trees.object();
    tree.set("binding", binding);
    ArrayNode routed = tree.putArray("routes");
    for (Route route : routes) {
      routed.addObject().put("relation", route.relation()).set("placement", route.placement());
    }
    tree.set("claims", claims);
    tree.putArray("tombstones").addAll(tombstones.values());
    tree.putArray("withholdings").addAll(withholdings.all());
    snapshot.withArrayProperty("formerNames");
    tree.set("snapshot", snapshot);
    // Routes share their placements, which a step must be able to change once each.
    return tree.deepCopy();
  }
}
