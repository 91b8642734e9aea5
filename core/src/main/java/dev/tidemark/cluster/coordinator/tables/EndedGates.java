package dev.tidemark.cluster.coordinator.tables;

import static java.util.Objects.requireNonNull;

import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.GateHistory.Step;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.gate.GateRules;
import dev.tidemark.source.gate.GateStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * Ends the gates of dropped tables, which no edit can reach. What they withheld is remembered, as a
 * restore can bring a table back when the config has long forgotten it. It also ends the doubts
 * that a first start and an upgrade leave on record.
 */
final class EndedGates {
  /** An earlier table is forgotten, unless it is the last that withheld some name. */
  private static final int REMEMBERED_TABLES = 1000;

  private final GateStore store;
  private final LongSupplier heartbeat;
  private final LongSupplier relayedPos;

  /** By relation, a position above its drop. */
  private final Map<Long, Long> droppedBelow = new HashMap<>();

  /** As of the last step, so that the routes which this one is given were read later. */
  private long passedPos;

  private long markPos;

  /** A position above the last upgrade; zero until it is needed. */
  private long upgradedBelow;

  /** {@code heartbeat} logs one, and gives its position. */
  EndedGates(GateStore store, LongSupplier heartbeat, LongSupplier relayedPos) {
    this.store = store;
    this.heartbeat = heartbeat;
    this.relayedPos = relayedPos;
  }

  void step(GateRules rules, Set<Long> existing, LongPredicate routed) {
    Set<Long> dropped = new HashSet<>();
    markPos = 0;
    List<GateHistory> revised = new ArrayList<>();
    for (GateHistory gone : rules.view().histories()) {
      // A sight ends as a gate does, as a restore can undo its table's drop too.
      Gate last = gone.sighted() == null ? gone.latest() : gone.sighted();
      if (last != null && !existing.contains(gone.relation())) {
        dropped.add(gone.relation());
        end(rules, gone, last, routed)
            .ifPresent(record -> {
              if (last.cells().stream().anyMatch(cell -> cell.state() == Gate.State.UNLISTED)) {
                revised.add(remembered(rules, last));
              }
              revised.add(record);
            });
      } else if (gone.unproved() && last != null && hasPassedTheUpgrade()) {
        revised.add(gone.next(gone.boot(), gone.steps(), gone.purgeBelow()).withUnproved(false));
      }
    }
    droppedBelow.keySet().retainAll(dropped);
    rules.view().gatedRoots().forEach(root -> revised.add(root.next(0, List.of(), 0)));
    revised.addAll(forgotten(rules));
    passedPos = relayedPos.getAsLong();
    if (!revised.isEmpty()) {
      var _ = store.reviseGates(revised);
    }
  }

  /** A sighted partition that is left out gets no gate, so no sibling must wait for that. */
  void detachSights(GateRules rules, Set<Long> leftOut) {
    List<GateHistory> revised = new ArrayList<>();
    for (GateHistory history : rules.view().histories()) {
      Gate sight = history.sighted();
      if (sight != null && !sight.parents().isEmpty() && leftOut.contains(history.relation())) {
        Gate alone = new Gate(sight.name(), List.of(), sight.cells(), sight.newcomer(), 0);
        revised.add(history.sightedAs(alone));
      }
    }
    if (!revised.isEmpty()) {
      var _ = store.reviseGates(revised);
    }
  }

  /** Once every table has a gate, those of an earlier epoch that none has claimed are gone. */
  void endSearch(GateRules rules) {
    lift(rules.view().unclaimed());
  }

  /**
   * The same for those that have only dropped columns to keep out, unless a table that is left out
   * has one of these {@code names}. Until the next epoch they then count as no exclusion.
   */
  void endRecall(GateRules rules, Set<TableName> names) {
    lift(rules.view().recalled().stream().filter(one -> !names.contains(one.name())).toList());
  }

  private void lift(List<GateHistory> former) {
    List<GateHistory> revised = new ArrayList<>();
    for (GateHistory gone : former) {
      Gate last = requireNonNull(gone.latest());
      Gate lifted = new Gate(last.name(), last.parents(), last.cells(), last.newcomer(), 0);
      revised.add(gone.next(0, List.of(new Step(0, lifted)), gone.purgeBelow()));
    }
    if (!revised.isEmpty()) {
      var _ = store.reviseGates(revised);
    }
  }

  /** Empty if the record stays as it is. */
  private Optional<GateHistory> end(
      GateRules rules, GateHistory gone, Gate last, LongPredicate routed) {
    long relation = gone.relation();
    if (routed.test(relation) && !rules.view().holdsOthersBack(relation)) {
      return Optional.empty();
    }
    // Until the relay has passed the drop, it may yet give the table a route.
    long pos = droppedBelow.computeIfAbsent(relation, _ -> mark());
    if (pos > passedPos) {
      return Optional.empty();
    }
    if (!routed.test(relation)) {
      // No row of it passes even if the log is read again.
      return Optional.of(gone.endedAt(last.withholds() ? new Step(pos, last.guarded()) : null));
    }
    // Its route lasts as long as another table has its name, so only its columns can go.
    List<Step> steps = gone.stepsWith(new Step(pos, last.emptied()), 0, Step.origin(false, false));
    return Optional.of(gone.next(gone.boot(), steps, gone.purgeBelow()));
  }

  private static List<GateHistory> forgotten(GateRules rules) {
    List<GateHistory> ended =
        rules.view().histories().stream()
            .filter(history -> history.ended() != null)
            .sorted(Comparator.comparingLong(history -> -requireNonNull(history.ended()).pos()))
            .toList();
    Set<String> names = new HashSet<>();
    List<GateHistory> forgotten = new ArrayList<>();
    for (int age = 0; age < ended.size(); age++) {
      Gate last = requireNonNull(requireNonNull(ended.get(age).ended()).gate());
      if (!names.addAll(last.cells().stream().map(Gate.Cell::name).toList())
          && age >= REMEMBERED_TABLES) {
        forgotten.add(ended.get(age).endedAt(null));
      }
    }
    return forgotten;
  }

  /** If it did so by a gap, the relay has doubted the gates first. */
  private boolean hasPassedTheUpgrade() {
    upgradedBelow = upgradedBelow == 0 ? mark() : upgradedBelow;
    return upgradedBelow <= passedPos;
  }

  private long mark() {
    markPos = markPos == 0 ? heartbeat.getAsLong() : markPos;
    return markPos;
  }

  /** A copy may outlive it, and no config has the name that a secret would have in that. */
  private static GateHistory remembered(GateRules rules, Gate last) {
    GateHistory former = rules.view().former(last.name()).orElse(GateHistory.blank(0, last.name()));
    return former.next(0, List.of(new Step(0, last)), former.purgeBelow());
  }
}
