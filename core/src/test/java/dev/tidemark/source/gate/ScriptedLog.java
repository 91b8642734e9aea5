package dev.tidemark.source.gate;

import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A relay's gates and their catalog. A table is written as {@code "cards 1:id 2:pan"}. */
public final class ScriptedLog implements GateStore {
  final GateHistories stored = new GateHistories();
  public final Map<Long, Set<TableName>> routes = new HashMap<>();
  public LogGates gates;
  public long pos = 100;
  int epoch = 1;
  private Map<String, Set<String>> sections = Map.of();
  private long boot = 1;

  public static TableColumns table(long relation, String text) {
    List<String> words = List.of(text.split(" "));
    List<TableColumns.Member> columns = new ArrayList<>();
    for (String word : words.subList(1, words.size())) {
      String[] parts = word.split("[:!]", -1);
      columns.add(
          new TableColumns.Member(
              Integer.parseInt(parts[0]), parts[1], Set.of(), Set.of(), false, word.endsWith("!")));
    }
    List<TableName> line =
        List.of(words.getFirst().split("<")).stream().map(one -> new TableName("s", one)).toList();
    return new TableColumns(
        relation, line.getFirst(), line.subList(1, line.size()), columns, false);
  }

  /** Starts a relay with another config, at the present position. */
  public void configure(Map<String, Set<String>> lists) {
    sections = lists;
    open(new LogStretch(pos, pos, pos));
  }

  public void open(LogStretch stretch) {
    int opened = epoch;
    gates = all().inLog(boot);
    gates.open(gates(), stretch, opened, () -> opened == epoch);
    pos = stretch.startPos();
  }

  public void restartSource(LogStretch stretch) {
    boot++;
    open(stretch);
  }

  public void beginEpoch() {
    stored.forgetRelations();
    routes.clear();
    epoch++;
    open(new LogStretch(pos, pos, pos));
  }

  public Gates all() {
    Set<String> names = new HashSet<>();
    sections.values().forEach(names::addAll);
    Map<String, Set<String>> lists = sections;
    return new Gates(
        new ColumnLists(name -> Optional.ofNullable(lists.get(name.table())), names),
        name -> !name.table().equals("scratch"),
        this);
  }

  /** As the coordinator does for one of the pipeline's first tables. */
  public void start(TableColumns table) {
    define(table, Occasion.Edit.plain(table.relation()));
    routes.put(table.relation(), Set.of(table.name()));
  }

  public Passage alter(TableColumns table) {
    return define(table, Occasion.Logged.ALTERATION);
  }

  public Passage create(TableColumns table) {
    return define(table, Occasion.Logged.ARRIVAL);
  }

  /** As at a rename from a selected name, or at a grant. */
  public Passage arriveAgain(TableColumns table) {
    gates.begin(pos + 1);
    gates.wasSelected(table.relation());
    return create(table);
  }

  /** As from a schema that is not included. */
  Passage moveIn(TableColumns table) {
    gates.begin(pos + 1);
    gates.wasLeftOut(table.relation());
    return create(table);
  }

  public Passage edit(TableColumns table, Integer... allowed) {
    return define(table, Occasion.Edit.of(table.relation(), List.of(), List.of(allowed)));
  }

  public Passage define(TableColumns table, Occasion occasion) {
    gates.begin(++pos);
    Passage passage = gates.define(table, occasion);
    var _ = gates.commit();
    return passage;
  }

  /** The columns of a row that reach the journal, or else why none does. */
  public String write(TableColumns table) {
    gates.begin(++pos);
    Passage passage = gates.rows(table.relation(), table.name(), table.names());
    return passage.refusal() != null
        ? "refused: " + passage.refusal()
        : String.join(
            " ", table.names().stream().filter(name -> !passage.denied().contains(name)).toList());
  }

  Optional<String> objection(long relation) {
    GateRules rules = all().latest();
    Gate gate = rules.view().gate(relation);
    return rules.objection(gate);
  }

  long purgeBelow(long relation) {
    return all().latest().view().history(relation, null).purgeBelow();
  }

  @Override
  public List<GateHistory> gates() {
    return stored.gates();
  }

  @Override
  public boolean reviseGates(List<GateHistory> records) {
    return stored.reviseGates(records, epoch);
  }

  @Override
  public Map<Long, Set<TableName>> routedNames() {
    return routes;
  }
}
