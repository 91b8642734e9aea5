package dev.tidemark.control;

import dev.tidemark.config.Config;
import dev.tidemark.config.ConfigException;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.Gate.Cell;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session;
import dev.tidemark.source.Session.Listing;
import dev.tidemark.source.gate.ColumnLists;
import dev.tidemark.source.gate.GateRules;
import dev.tidemark.source.gate.Gates;
import dev.tidemark.source.gate.Occasion.Edit;
import dev.tidemark.source.gate.TableColumns;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Lets in what a gate holds back. It is the only way in, as a config can only deny. */
public final class Allowance {
  private static final int ATTEMPTS = 5;

  private final Control control;
  private final Gates gates;

  public Allowance(Config config, Control control) {
    this.control = control;
    gates = config.gates().in(control.pipeline().catalog());
  }

  /**
   * For the table of this name, or for its partitions. With no {@code columns}, it lets in those
   * for which the table waits, and none that is denied. Returns the names of those let in.
   */
  public Set<String> allow(String name, Set<String> columns, Duration timeout) {
    control.apply(List.of(), timeout);
    Set<String> allowed = new TreeSet<>();
    List<Edit> edits = new ArrayList<>();
    try (Session session = control.connect()) {
      List<TableColumns> tables = session.columns(relations(session, name));
      GateRules rules = gates.latest();
      for (TableColumns table : tables) {
        Set<String> held = held(rules, table, columns);
        allowed.addAll(held);
        if (!held.isEmpty()) {
          edits.add(Edit.of(table.relation(), List.of(), table.ids(held)));
        }
      }
    }
    for (int attempt = 0; !edits.isEmpty(); attempt++) {
      if (attempt == ATTEMPTS) {
        throw new IllegalStateException(
            "nothing more of %s was let in, as it stays locked, or a node's config still excludes it; restart the nodes with this config"
                .formatted(name));
      }
      try (Session session = control.connect()) {
        session.editGates(edits);
      }
      control.apply(List.of(), timeout);
      GateRules rules = gates.latest();
      edits.removeIf(edit -> hasHadEffect(rules, edit));
    }
    return allowed;
  }

  /** For {@code check}: the columns that stay out although this config does not list them. */
  static List<String> notes(Config config, Catalog catalog) {
    ColumnLists lists = config.gates().lists();
    List<String> notes = new ArrayList<>();
    for (GateHistory history : catalog.gates()) {
      Gate gate = history.latest();
      if (gate != null && history.relation() != 0) {
        List<String> unlisted = new ArrayList<>(gate.denied());
        unlisted.removeAll(lists.of(gate.name(), gate.parents()));
        if (!unlisted.isEmpty()) {
          notes.add(
              "%s is captured without %s, which this config does not list; see tidemark allow"
                  .formatted(gate.name(), String.join(", ", unlisted)));
        }
      }
    }
    return notes;
  }

  /** A line for each table of which a list or a gate of its name leaves a column out. */
  public static List<String> restricted(Gates gates, Session session) {
    Map<TableName, Set<String>> denied = new HashMap<>();
    for (GateHistory history : gates.store().gates()) {
      Gate gate = history.latest();
      if (gate != null) {
        denied.computeIfAbsent(gate.name(), _ -> new TreeSet<>()).addAll(gate.denied());
      }
    }
    List<Long> relations = new ArrayList<>();
    for (Listing table : session.list()) {
      Set<String> names = denied.computeIfAbsent(table.name(), _ -> new TreeSet<>());
      names.addAll(gates.lists().of(table.name(), table.parents()));
      if (!names.isEmpty() && gates.included().test(table.name())) {
        relations.add(table.relation());
      }
    }
    List<String> lines = new ArrayList<>();
    for (TableColumns table : session.columns(relations)) {
      List<String> kept = new ArrayList<>(table.names());
      kept.removeAll(denied.getOrDefault(table.name(), Set.of()));
      lines.add(
          "Make sure that no excluded values are in %s of %s."
              .formatted(String.join(", ", kept), table.name()));
    }
    return lines;
  }

  private static List<Long> relations(Session session, String name) {
    return TableChoice.meant(name, session.list(), Listing::name, Listing::parents).stream()
        .map(Listing::relation)
        .toList();
  }

  /** Those of the wanted columns that the gate holds back, once it is clear that they may pass. */
  private Set<String> held(GateRules rules, TableColumns table, Set<String> wanted) {
    for (String column : wanted) {
      if (!table.names().contains(column)) {
        throw new ConfigException(table.name() + " has no column " + column);
      }
      if (gates.lists().of(table).contains(column)) {
        throw new ConfigException(
            "the config excludes %s of %s; take it out of exclude_columns, and restart the nodes"
                .formatted(column, table.name()));
      }
    }
    Set<String> held = new TreeSet<>();
    // A table goes on waiting after the last exclusion has gone.
    if (rules.excludesAny() || rules.view().gate(table.relation()) != null) {
      Edit none = Edit.of(table.relation(), List.of(), List.of());
      for (Cell cell : rules.next(table, none).present()) {
        if (wanted.isEmpty()
            ? cell.waits()
            : wanted.contains(cell.name()) && cell.state() != Gate.State.ALLOWED) {
          held.add(cell.name());
        }
      }
    }
    Gate after = rules.next(table, Edit.of(table.relation(), List.of(), table.ids(held)));
    for (Cell cell : after.present()) {
      if (held.contains(cell.name()) && cell.state() != Gate.State.ALLOWED) {
        throw new IllegalStateException(
            cell.denied()
                ? "%s of %s is generated from an excluded column"
                    .formatted(cell.name(), table.name())
                : rules.objection(after).orElseThrow());
      }
    }
    return held;
  }

  private static boolean hasHadEffect(GateRules rules, Edit edit) {
    Gate gate = rules.view().gate(edit.relation());
    return gate != null
        && edit.allow().stream()
            .flatMap(id -> gate.cell(id).stream())
            .allMatch(cell -> cell.state() == Gate.State.ALLOWED);
  }
}
