package dev.tidemark.upgrade;

import dev.tidemark.config.Config;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** All that an earlier release has stored, as trees for the steps to change. */
final class OldData {
  private final Config config;
  private final ObjectNode catalog;
  private final List<OldShard> shards;
  private final List<ObjectNode> schemas;
  private final OutputKeys outputKeys;
  private final List<String> risks = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();

  OldData(
      Config config,
      ObjectNode catalog,
      List<OldShard> shards,
      List<ObjectNode> schemas,
      OutputKeys outputKeys) {
    this.outputKeys = outputKeys;
    this.config = config;
    this.catalog = catalog;
    this.shards = shards;
    this.schemas = schemas;
  }

  Config config() {
    return config;
  }

  /** What its records add up to, as the one snapshot that will replace them. */
  ObjectNode catalog() {
    return catalog;
  }

  /** Those that have a checkpoint. */
  List<OldShard> shards() {
    return shards;
  }

  List<ObjectNode> lanes() {
    return shards.stream().flatMap(shard -> shard.lanes().stream()).toList();
  }

  /** Every object under this key, however deep in the catalog or in a checkpoint. */
  List<ObjectNode> every(String key) {
    List<ObjectNode> found = new ArrayList<>();
    collect(catalog, key, found);
    shards.forEach(shard -> collect(shard.state(), key, found));
    return found;
  }

  /** The records of the topic of schemas, each shard's in order. They are not written again. */
  List<ObjectNode> schemas() {
    return schemas;
  }

  OutputKeys outputKeys() {
    return outputKeys;
  }

  /** Whether a release before 0.5.0 was the last to run, which left no primary on record. */
  boolean predatesColumnNumbers() {
    JsonNode binding = catalog.path("binding");
    return binding.isObject()
        && binding.path("revision").asInt(0) == 0
        && binding.path("timeline").asInt(0) == 0
        && binding.path("boot").asLong(0) == 0;
  }

  /** The upgrade goes on only with {@code --yes}. This says what the operator must make sure of. */
  void needsConsent(String risk) {
    risks.add(risk);
  }

  /** Something for the operator to know. */
  void note(String sentence) {
    notes.add(sentence);
  }

  List<String> risks() {
    return List.copyOf(risks);
  }

  List<String> notes() {
    return List.copyOf(notes);
  }

  private static void collect(JsonNode tree, String key, List<ObjectNode> found) {
    if (tree.path(key) instanceof ObjectNode object) {
      found.add(object);
    }
    tree.forEach(child -> collect(child, key, found));
  }
}
