package dev.tidemark.upgrade;

import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.gate.ColumnLists;
import dev.tidemark.source.gate.TableColumns;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Gives each table of a pipeline with exclusions the gate that its lanes' shape has passed. */
final class GatesFromExclusions implements Step {
  private final PresentSource source;

  GatesFromExclusions(PresentSource source) {
    this.source = source;
  }

  @Override
  public void apply(OldData old) {
    List<ObjectNode> records = Trees.objects(old.catalog().path("withholdings"));
    old.catalog().remove("withholdings");
    if (records.isEmpty() && !old.config().excludesColumns()) {
      return;
    }
    Map<Long, Shape> shapes = shapes(old);
    Map<Long, Gate> gates = new TreeMap<>();
    List<GateHistory> histories = new ArrayList<>();
    shapes.forEach((relation, shape) -> gates.put(relation, OldGates.open(shape)));
    for (ObjectNode record : records) {
      long relation = record.path("relation").asLong();
      Gate gate = OldGates.recorded(record, shapes.get(relation));
      if (relation == 0) {
        histories.add(history(old, 0, gate).withoutRelation());
      } else {
        gates.put(relation, gate);
      }
    }
    if (old.predatesColumnNumbers()) {
      numberFromSource(old, shapes, gates);
    }
    gates.forEach((relation, gate) ->
        histories.add(
            history(old, relation, gate)
                .withUnproved(old.predatesColumnNumbers() && gate.withholds())));
    histories.forEach(history -> describe(old, history.latest()));
    old.catalog().set("gates", Trees.of(histories));
  }

  private static Map<Long, Set<TableName>> routedNames(OldData old) {
    Map<Long, Set<TableName>> names = new TreeMap<>();
    for (JsonNode route : old.catalog().path("routes")) {
      names
          .computeIfAbsent(route.path("relation").asLong(), _ -> new TreeSet<>())
          .add(Trees.table(route));
    }
    names.remove(0L);
    return names;
  }

  /** By relation, the shape of its events. */
  private static Map<Long, Shape> shapes(OldData old) {
    Map<Long, Shape> shapes = new TreeMap<>();
    Set<Long> routed = routedNames(old).keySet();
    for (ObjectNode lane : old.lanes()) {
      JsonNode tree =
          lane.hasNonNull("nextShape") ? lane.get("nextShape") : lane.at("/capture/shape");
      long relation = tree.path("relation").asLong(0);
      if (relation != 0 && routed.contains(relation)) {
        boolean retired = lane.path("state").asString().equals("RETIRED");
        shapes.merge(relation, Trees.as(tree, Shape.class), (one, other) -> retired ? one : other);
      }
    }
    return shapes;
  }

  /**
   * Before 0.5.0 only the config said what was excluded, and only by name. A renamed table kept the
   * list of its former name.
   */
  private void numberFromSource(OldData old, Map<Long, Shape> shapes, Map<Long, Gate> gates) {
    ColumnLists lists = old.config().gates().lists();
    Map<Long, Set<TableName>> routed = routedNames(old);
    Map<Long, TableColumns> present = new HashMap<>();
    PresentSource.Answer answer = source.about(old, List.copyOf(routed.keySet()));
    answer.tables().forEach(one -> present.put(one.relation(), one));
    routed.forEach((relation, names) -> {
      TableColumns table = present.get(relation);
      Set<String> listed = new TreeSet<>();
      names.forEach(name -> listed.addAll(lists.of(name, List.of())));
      if (table != null) {
        listed.addAll(lists.of(table));
      }
      Shape shape = shapes.get(relation);
      if (shape == null) {
        TableName name = table == null ? Collections.min(names) : table.name();
        gates.put(relation, OldGates.unknown(name, listed));
        return;
      }
      if (listed.isEmpty()) {
        return;
      }
      if (!answer.hasLog()) {
        // Renames can give an excluded column a captured one's name, and leave all names as they
        // were.
        throw new RefusedException(
            "the source has lost its log, which alone could show whether an excluded column of %s has been renamed; make sure that none has, %s"
                .formatted(shape.name(), RefusedException.RUN_OLD_NODES));
      }
      Gate gate =
          table == null ? OldGates.unseen(shape, listed) : OldGates.listed(shape, table, listed);
      gates.put(relation, gate);
      omit(old, relation, gate);
      old.needsConsent(
          "The earlier release knew the excluded columns of %s only by name. Make sure that none of %s has been given such a column's values since its nodes stopped, as by a rename."
              .formatted(shape.name(), shape.columns().stream().map(Column::name).toList()));
    });
  }

  /** Readers go by what a shape omits. */
  private static void omit(OldData old, long relation, Gate gate) {
    List<String> omitted = gate.logged().stream().filter(gate.denied()::contains).toList();
    for (String key : List.of("shape", "nextShape")) {
      old.every(key).stream()
          .filter(shape -> shape.path("relation").asLong(0) == relation)
          .forEach(shape -> shape.set("omitted", Trees.of(omitted)));
    }
  }

  /** No release before has recorded whether a withheld column was ever emitted. */
  private static GateHistory history(OldData old, long relation, Gate gate) {
    long pos =
        old.shards().stream()
            .mapToLong(shard -> shard.merger().at("/transaction/pos").asLong(0))
            .max()
            .orElse(0);
    return GateHistory.blank(relation, gate.name())
        .next(0, List.of(new GateHistory.Step(0, gate)), gate.withholds() ? pos : 0);
  }

  private static void describe(OldData old, @Nullable Gate gate) {
    if (gate != null && !gate.denied().isEmpty()) {
      old.note(
          "%s is captured without %s.".formatted(gate.name(), String.join(", ", gate.denied())));
    }
  }
}
