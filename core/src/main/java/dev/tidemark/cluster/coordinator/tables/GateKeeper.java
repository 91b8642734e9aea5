package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.Session;
import dev.tidemark.source.Session.Listing;
import dev.tidemark.source.gate.GateRules;
import dev.tidemark.source.gate.Gates;
import dev.tidemark.source.gate.Occasion.Edit;
import dev.tidemark.source.gate.TableColumns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Brings gates in line with the config and the source, by logging edits for the relay to carry out.
 * A table is started only in the shape that its stored gate lets through.
 */
final class GateKeeper {
  private static final int BATCH_TABLES = 200;

  private final Session session;
  private final Config config;
  private final Gates gates;
  private final LongSupplier relayedPos;
  private final FirstGates firstGates;
  private final EndedGates endedGates;

  /** By relation, a position above the edit that the relay has yet to reach. */
  private final Map<Long, Long> awaited = new HashMap<>();

  /** The gates that needed no look at the source, which spares judging them again. */
  private final Map<Long, Gate> settled = new HashMap<>();

  /** Those whose first edit came to nothing, as when they are locked. Nothing waits for them. */
  private final Set<Long> repeated = new HashSet<>();

  /** Those whose edits the relay has passed since the look before. */
  private final Set<Long> edited = new HashSet<>();

  private final Map<Long, String> objections = new HashMap<>();
  private final Set<Long> misdescribed = new HashSet<>();
  private GateRules rules;

  /** A relay has stored the gates of the log up to {@code relayedPos}. */
  GateKeeper(Session session, Config config, Catalog catalog, LongSupplier relayedPos) {
    this.session = session;
    this.config = config;
    this.relayedPos = relayedPos;
    gates = config.gates().in(catalog);
    firstGates = new FirstGates(config);
    endedGates = new EndedGates(catalog, session::heartbeat, relayedPos);
    rules = gates.latest();
  }

  /** Whether the pipeline has exclusions. No new table is then followed until it has a gate. */
  boolean excludesAny() {
    return rules.excludesAny();
  }

  /** Must precede the list that {@link #step} is given, which then has each gate's table. */
  void refresh() {
    long reached = relayedPos.getAsLong();
    edited.clear();
    awaited.forEach((relation, pos) -> {
      if (pos <= reached) {
        edited.add(relation);
      }
    });
    awaited.keySet().removeAll(edited);
    rules = gates.latest();
  }

  /** Whether an edit has had its effect since the last {@link #refresh}. */
  boolean hasNews() {
    long reached = relayedPos.getAsLong();
    return awaited.entrySet().stream()
        .anyMatch(edit -> edit.getValue() <= reached && !repeated.contains(edit.getKey()));
  }

  /** {@code firstNames} are those among the pipeline's very first that have not been started. */
  void step(
      List<Listing> listed,
      LongPredicate routed,
      Predicate<Listing> mayGetAGate,
      Supplier<Set<TableName>> firstNames) {
    objections.clear();
    Set<Long> existing = listed.stream().map(Listing::relation).collect(Collectors.toSet());
    settled.keySet().retainAll(existing);
    endedGates.step(rules, existing, routed);
    endedGates.detachSights(
        rules,
        listed.stream()
            .filter(table -> !config.includes(table.name()))
            .map(Listing::relation)
            .collect(Collectors.toSet()));
    if (listed.stream().noneMatch(this::awaitsFirstGate)) {
      endedGates.endSearch(rules);
    }
    if (!rules.view().recalled().isEmpty() && listed.stream().noneMatch(this::lacksGate)) {
      endedGates.endRecall(rules, listed.stream().map(Listing::name).collect(Collectors.toSet()));
    }
    // Tables with no gate are judged by the names that denied columns have, so those come first.
    boolean anyUnseen = listed.stream().anyMatch(this::hidesNames);
    List<Long> doubtful =
        listed.stream()
            .filter(table ->
                isDoubtful(table)
                    && (lastGate(table) != null || (!anyUnseen && mayGetAGate.test(table))))
            .map(Listing::relation)
            .toList();
    misdescribed.clear();
    repeated.retainAll(awaited.keySet());
    if (!doubtful.isEmpty()) {
      firstGates.look(listed, rules.view().isEmpty(), routed, firstNames.get());
    }
    for (int from = 0; from < doubtful.size(); from += BATCH_TABLES) {
      compare(doubtful.subList(from, Math.min(doubtful.size(), from + BATCH_TABLES)));
    }
  }

  boolean objects(long relation) {
    return objections.containsKey(relation);
  }

  boolean awaits(long relation) {
    return awaited.containsKey(relation) && !repeated.contains(relation);
  }

  /** What is left of the source's description. Nothing, until the table's gate agrees with it. */
  Description review(long relation, Description description) {
    if (!(description instanceof Description.Usable(Shape shape))) {
      // Its gate may not know of a missing grant.
      misdescribed.add(relation);
      return description;
    }
    String objection = objections.get(shape.relation());
    if (objection != null) {
      return new Description.Refused(shape.name(), objection);
    }
    Gate gate = rules.view().gate(shape.relation());
    if (gate == null ? !excludesAny() : gate.passes(shape)) {
      return description;
    }
    misdescribed.add(shape.relation());
    return new Description.Dropped();
  }

  private boolean hidesNames(Listing table) {
    Gate last = lastGate(table);
    return last != null
        && !last.denied().isEmpty()
        && config.includes(table.name())
        && (last.shut() || rules.view().gate(table.relation()) == null);
  }

  private boolean awaitsFirstGate(Listing table) {
    return lacksGate(table) && (!repeated.contains(table.relation()) || hidesNames(table));
  }

  private boolean lacksGate(Listing table) {
    return rules.view().gate(table.relation()) == null && config.includes(table.name());
  }

  private @Nullable Gate lastGate(Listing table) {
    Gate gate = rules.view().gate(table.relation());
    return gate != null
        ? gate
        : rules.view().former(table.name()).map(GateHistory::latest).orElse(null);
  }

  /** Whether the gate alone cannot show that it is right. */
  private boolean isDoubtful(Listing table) {
    long relation = table.relation();
    Gate gate = rules.view().gate(relation);
    if (awaited.containsKey(relation)) {
      return false;
    }
    if (gate == null || !config.includes(table.name())) {
      // The gate of a table that is left out still bears on new tables.
      return gate == null
          ? (excludesAny() || misdescribed.contains(relation)) && config.includes(table.name())
          : gate.shut();
    }
    if (misdescribed.contains(relation)
        || !gate.name().equals(table.name())
        || !gate.parents().equals(table.parents())) {
      return true;
    }
    if (!gate.equals(settled.get(relation))) {
      if (gate.missingGrant().isPresent()
          || rules.objection(gate).isPresent()
          || !gate.equals(rules.next(TableColumns.of(relation, gate), Edit.plain(relation)))) {
        return true;
      }
      settled.put(relation, gate);
    }
    return false;
  }

  private void compare(List<Long> relations) {
    List<Edit> edits = new ArrayList<>();
    for (TableColumns table : session.columns(relations)) {
      Gate gate = rules.view().gate(table.relation());
      Edit edit = firstGates.edit(table);
      if (gate == null && !excludesAny() && !table.lacksGrant()) {
        continue;
      }
      if (gate != null && gate.equals(rules.next(table, edit))) {
        rules.objection(gate).ifPresent(reason -> objections.put(table.relation(), reason));
      } else {
        edits.add(edit);
      }
    }
    if (!edits.isEmpty()) {
      session.editGates(edits);
      long pos = session.heartbeat();
      edits.forEach(edit -> awaited.put(edit.relation(), pos));
      edits.stream().map(Edit::relation).filter(edited::contains).forEach(repeated::add);
    }
  }
}
