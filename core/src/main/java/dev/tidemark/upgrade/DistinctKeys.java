package dev.tidemark.upgrade;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.debezium.DebeziumCodec;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import tools.jackson.databind.node.ObjectNode;

/**
 * Releases before 0.5.0 gave the debezium format plain Kafka keys, which can collide. A table whose
 * keys have the same bytes either way just goes on with distinct ones. Any other is marked as
 * having plain keys, so the coordinator has its rows deleted under those and copied again.
 */
final class DistinctKeys implements Step {
  /** In these types only the values that match {@link #RARE} have other keys. */
  private static final Pattern MOSTLY_ALIKE =
      Pattern.compile("numeric|real|double precision|timestamp(\\(\\d\\))? without time zone");

  /** In a plain key: a number that is not finite, or a time from the year 294200 on. */
  private static final Pattern RARE =
      Pattern.compile(":(null|\"?(NaN|-?Infinity)\"?|922\\d{13}(\\d{3})?)[,}]");

  private record Partition(String topic, int index) {}

  private final Map<Partition, Set<String>> withRareKeys = new HashMap<>();

  @Override
  public void apply(OldData old) {
    Map<TableName, Boolean> rekeyed = new TreeMap<>();
    IdentityHashMap<ObjectNode, Capture> plain = new IdentityHashMap<>();
    for (OldShard shard : old.shards()) {
      for (ObjectNode lane : shard.lanes()) {
        if (lane.path("capture") instanceof ObjectNode stored) {
          Capture capture = Trees.as(stored, Capture.class);
          if (capture.settings().format() == Format.DEBEZIUM && capture.settings().plainKeys()) {
            plain.put(stored, capture);
            boolean differs = differs(old, capture, shard.indexOf(lane), lane.hasNonNull("copy"));
            rekeyed.merge(capture.name(), differs, Boolean::logicalOr);
          }
        }
      }
    }
    plain.forEach((stored, capture) ->
        stored
            .withObjectProperty("settings")
            .put("pipeline", capture.settings().pipeline())
            .put("plainKeys", rekeyed.getOrDefault(capture.name(), false)));
    rekeyed.values().removeIf(differs -> !differs);
    if (!rekeyed.isEmpty()) {
      old.needsConsent(
          "These tables get new Kafka keys, so their rows are deleted downstream and copied again: "
              + String.join(", ", rekeyed.keySet().stream().map(TableName::toString).toList())
              + ". Their consumers must be able to take that.");
    }
  }

  private boolean differs(OldData old, Capture plain, int lane, boolean isBeingRead) {
    Capture distinct =
        new Capture(
            plain.shape(),
            plain.placement(),
            plain.settings().withKeys(plain.settings().pipeline(), false),
            plain.chunkColumns());
    List<String> textTypes = DebeziumCodec.typesWithTextInKeys(distinct);
    boolean movesRows =
        (isBeingRead || plain.placement().lanes() > 1)
            && !plain.unrecordedVerbatim().equals(distinct.unrecordedVerbatim());
    return movesRows
        || !DebeziumCodec.haveSameKeySchemas(plain, distinct)
        || !textTypes.stream().allMatch(MOSTLY_ALIKE.asMatchPredicate())
        || (!textTypes.isEmpty() && mayHaveRareKey(old, plain, lane));
  }

  private boolean mayHaveRareKey(OldData old, Capture table, int lane) {
    if (old.outputKeys().hasExpired(table.placement().topic(), table.placement().partition(lane))) {
      return true;
    }
    return withRareKeys
        .computeIfAbsent(
            new Partition(table.placement().topic(), table.placement().partition(lane)),
            partition -> {
              Set<String> tables = new HashSet<>();
              old.outputKeys()
                  .read(
                      partition.topic(),
                      partition.index(),
                      record -> {
                        String key = requireNonNull(record.key()).text();
                        Slice name = record.table();
                        if (name != null
                            && RARE.matcher(key)
                                .find(Math.max(0, key.lastIndexOf("\"payload\":")))) {
                          tables.add(name.text());
                        }
                      });
              return tables;
            })
        .contains(table.name().toString());
  }
}
