package dev.tidemark.upgrade;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.StateVersion;
import dev.tidemark.model.table.Placement;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The catalog of 0.6.0 and later adds up by the present rules, once each of its records has been
 * given the present form.
 */
final class CatalogRecords {
  /** That of 0.6.0 and 0.7.0. Later records have the present form already. */
  static final int VERSION = 5;

  /** The placements that a table has moved to with a question about the rows that it left. */
  private final Set<Placement.Id> asking = new HashSet<>();

  private CatalogRecords() {}

  /** As one snapshot. {@code snapshots} is as {@link OldStore#snapshot}. */
  static ObjectNode fold(Function<UnaryOperator<Slice>, Optional<Slice>> snapshots) {
    CatalogRecords records = new CatalogRecords();
    ObjectNode catalog =
        Trees.open(
            "the catalog",
            snapshots.apply(records::convert).orElseThrow(RefusedException::ofCatalog));
    List<String> unfinished =
        Trees.objects(catalog.path("tables")).stream()
            .filter(table -> table.hasNonNull("leaving") && records.asking.contains(id(table)))
            .map(table -> Trees.table(table) + " " + RefusedException.ASKS)
            .toList();
    if (!unfinished.isEmpty()) {
      throw RefusedException.unfinished(unfinished);
    }
    return catalog;
  }

  private Slice convert(Slice stored) {
    if (!StateVersion.isEarlier(stored) || Envelope.version(stored) < VERSION) {
      return stored;
    }
    ObjectNode record = Trees.open("the catalog", stored);
    for (ObjectNode table : Trees.objects(record.path("tables"))) {
      String leaving = table.path("leaving").asString("");
      if (leaving.equals("ASK")) {
        asking.add(id(table));
      }
      if (leaving.equals("ASK") || leaving.equals("KEEP")) {
        table.put("leaving", "ABANDON");
      }
    }
    return Slice.of(Envelope.sealCompressedJson(StateVersion.PRESENT, record));
  }

  private static Placement.Id id(JsonNode table) {
    return Trees.as(table.get("placement"), Placement.class).id();
  }
}
