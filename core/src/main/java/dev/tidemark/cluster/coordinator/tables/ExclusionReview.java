package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.CatalogMemory;
import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Withholding;
import dev.tidemark.model.table.Withholding.Withheld;
import dev.tidemark.source.Description;
import dev.tidemark.source.ExclusionMemory;
import dev.tidemark.source.ExclusionMemory.Known;
import dev.tidemark.source.ExclusionRules;
import dev.tidemark.source.Session;
import dev.tidemark.source.Session.Listing;
import dev.tidemark.source.TableColumns;
import dev.tidemark.source.TableColumns.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Brings the catalog's records of withheld columns in line with the config, before their tables are
 * published or started. Any node may add to a record, but only this lets a column in again.
 */
final class ExclusionReview {
  private final Session session;
  private final Config config;
  private final boolean agreed;
  private final Set<Long> emitted;
  private final ExclusionRules rules;
  private final ExclusionMemory memory;
  private final Map<Long, Withholding> reviewed = new HashMap<>();
  private final Map<Long, String> objections = new HashMap<>();
  private long pos;

  /**
   * Reviews these tables. Only if all nodes have {@code agreed} on the config can it lift a list.
   * The relations in {@code emitted} have records in their topics.
   */
  ExclusionReview(
      Session session,
      Config config,
      Catalog catalog,
      boolean agreed,
      List<Listing> tables,
      Set<Long> emitted) {
    this.agreed = agreed;
    this.emitted = emitted;
    this.session = session;
    this.config = config;
    rules = config.exclusionRules();
    memory = new CatalogMemory(config, catalog);
    for (boolean stored = false; !stored; ) {
      stored = attempt(tables);
    }
  }

  /**
   * What is left of the source's description of a table. Nothing if the table has changed since the
   * review, so that a relay with another config would not know to withhold some column.
   */
  Description of(Description description) {
    if (!(description instanceof Description.Usable(Shape shape))) {
      return description;
    }
    String objection = objections.get(shape.relation());
    if (objection != null) {
      return new Description.Refused(shape.name(), objection);
    }
    Withholding record = reviewed.get(shape.relation());
    List<String> recorded =
        record == null
            ? List.of()
            : record.columns().stream().filter(Withheld::inForce).map(Withheld::name).toList();
    return recorded.containsAll(shape.omitted()) ? description : new Description.Dropped();
  }

  /** The guard, with the names that excluded columns have now. */
  ExclusionGuard widen(ExclusionGuard guard) {
    return guard.withAliases(memory);
  }

  /** The records are read before the columns, so what a relay adds later makes this fail. */
  private boolean attempt(List<Listing> tables) {
    Known known = memory.read();
    List<Long> relations =
        tables.stream().filter(table -> matters(known, table)).map(Listing::relation).toList();
    pos = 0;
    objections.clear();
    List<Withholding> changed = new ArrayList<>();
    for (TableColumns table :
        relations.isEmpty() ? List.<TableColumns>of() : session.columns(relations)) {
      Withholding record = review(known, table);
      reviewed.put(table.relation(), record);
      if (!record.equals(known.byRelation().get(table.relation()))) {
        changed.add(record.next());
      }
    }
    return (changed.isEmpty() || memory.revise(changed))
        && (tables.stream().noneMatch(table -> mayBeCopy(known, table)) || learnRenames());
  }

  private boolean mayBeCopy(Known known, Listing table) {
    return config.excludesColumns()
        && !known.routedNames().containsKey(table.relation())
        && (rules.lists().apply(table.name()).isEmpty() || hasEarlierHistory(known));
  }

  private static boolean hasEarlierHistory(Known known) {
    return known.byRelation().containsKey(0L);
  }

  /**
   * A table is judged only until it starts. The relay may not have come to a rename yet, and nobody
   * may have looked at the original since the source was replaced.
   */
  private boolean learnRenames() {
    Known known = memory.read();
    Set<Long> recorded = new TreeSet<>(known.byRelation().keySet());
    recorded.remove(0L);
    for (Listing table : hasEarlierHistory(known) ? session.list() : List.<Listing>of()) {
      Withholding namesake = known.byName().get(table.name());
      if (namesake != null && namesake.relation() == 0) {
        recorded.add(table.relation());
      }
    }
    List<Withholding> changed =
        session.columns(List.copyOf(recorded)).stream()
            .map(table -> rules.tightened(known, table, ExclusionRules.PRESENT))
            .filter(record -> !record.equals(known.byRelation().get(record.relation())))
            .map(Withholding::next)
            .toList();
    return changed.isEmpty() || memory.revise(changed);
  }

  private boolean matters(Known known, Listing table) {
    Withholding record = rules.recordOf(known, table.relation(), table.name());
    return record.version() != 0
        || known.byName().containsKey(table.name())
        || !rules.listed(record, table.name()).isEmpty();
  }

  private Withholding review(Known known, TableColumns table) {
    Withholding named = named(known, rules.tightened(known, table, ExclusionRules.PRESENT), table);
    Set<String> listed = rules.listed(named, table.name());
    List<Withheld> columns = new ArrayList<>();
    for (Withheld old : named.columns()) {
      // Until all nodes list a column's new name, the old one is what keeps it out.
      Withheld withheld =
          agreed && old.inForce() && listed.contains(old.name()) ? old.listed() : old;
      if (!withheld.inForce() || stays(withheld, listed, table)) {
        columns.add(withheld);
      } else {
        boolean letIn = column(withheld, table) != null;
        boolean dropped =
            withheld.listedAs() != null
                && table.columns().stream().noneMatch(one -> ExclusionRules.isOf(withheld, one));
        columns.add((letIn ? withheld.withOrigin(null) : withheld).endedAt(pos(), dropped));
      }
    }
    // A column may have lost one cause and kept another, as one generated from two others can.
    return rules.tightened(named.with(named.formerNames(), columns), table, ExclusionRules.PRESENT);
  }

  /**
   * A table keeps the lists of its former names until the section of its present one is written or
   * edited. A list that was there before the table came was not meant for it.
   */
  private Withholding named(Known known, Withholding record, TableColumns table) {
    TableName name = table.name();
    boolean sameName = name.equals(record.name());
    List<String> section = sameName && !agreed ? record.section() : rules.section(name);
    List<TableName> former =
        new ArrayList<>(ExclusionRules.both(record.formerNames(), List.of(record.name())));
    former.remove(name);
    if (sameName && section != null && !section.equals(record.section())) {
      former.clear();
    }
    return new Withholding(
        record.relation(),
        record.version(),
        name,
        section,
        List.copyOf(former),
        record.columns(),
        table.names(),
        hasRecords(known, table) ? heirs(record, table) : record.heirs(),
        record.upgrade());
  }

  private boolean hasRecords(Known known, TableColumns table) {
    return emitted.contains(table.relation())
        || known.routedNames().getOrDefault(table.relation(), List.of()).stream()
            .anyMatch(name -> !name.equals(table.name()));
  }

  /**
   * A renamed column keeps its place, and one that is added under its old name comes last. An entry
   * with no heirs still says that the column may have been captured.
   */
  private Map<String, List<String>> heirs(Withholding record, TableColumns table) {
    Map<String, List<String>> heirs = new TreeMap<>(record.heirs());
    Withholding.Upgrade upgrade = record.order().isEmpty() ? record.upgrade() : null;
    List<String> names = table.names();
    for (int index = 0; index < names.size(); index++) {
      Member column = table.columns().get(index);
      List<String> withheldAs =
          record.columns().stream()
              .filter(one -> one.inForce() && one.listedAs() != null)
              .filter(one -> ExclusionRules.isOf(one, column))
              .map(Withheld::name)
              .toList();
      boolean cameBack =
          record.columns().stream()
              .anyMatch(one -> one.dropped() && ExclusionRules.isOf(one, column));
      if (!cameBack && !withheldAs.isEmpty() && Collections.disjoint(withheldAs, record.order())) {
        heirs.put(
            column.name(),
            names.subList(index + 1, names.size()).stream()
                .filter(
                    name -> upgrade == null || mayHaveBeen(column, name, upgrade.emitted(), table))
                .toList());
      }
    }
    return heirs;
  }

  /**
   * Whether an earlier release may have captured the column under this name, which is now behind
   * it. Then that is a new column's. So is each captured name behind that, and each that used to
   * precede it and is now behind the column. Each of them has left a column, dropped or not.
   */
  private static boolean mayHaveBeen(
      Member column, String name, List<String> captured, TableColumns table) {
    List<String> names = table.names();
    long passed =
        names.stream()
            .skip(names.indexOf(column.name()) + 1L)
            .filter(captured::contains)
            .filter(other ->
                names.indexOf(other) >= names.indexOf(name)
                    || captured.indexOf(other) < captured.indexOf(name))
            .count();
    long others =
        names.stream()
            .filter(other -> captured.contains(other) && !other.equals(column.name()))
            .count();
    return captured.contains(name) && passed <= table.columns().getLast().number() - others;
  }

  private static @Nullable Member column(Withheld withheld, TableColumns table) {
    return table.columns().stream()
        .filter(one -> one.number() == withheld.number() && one.name().equals(withheld.name()))
        .findAny()
        .orElse(null);
  }

  private boolean stays(Withheld withheld, Set<String> listed, TableColumns table) {
    Member column = column(withheld, table);
    String cause = withheld.listedAs();
    if (column == null || cause == null) {
      return column != null && (column.ungranted() || table.shutOut());
    }
    if (listed.contains(cause) || !agreed) {
      return true;
    }
    Optional<String> objection =
        withheld.isSuspect()
            ? Optional.of(
                ("in %s, the column %s may be an excluded one under a new name, as columns changed"
                        + " during an upgrade, or while the source was restored or replaced; add it"
                        + " to exclude_columns, from which it can be taken again once the table is live")
                    .formatted(table.name(), column.name()))
            : objection(table.name(), column, cause);
    objection.ifPresent(reason -> objections.putIfAbsent(table.relation(), reason));
    return objection.isPresent();
  }

  /** Why the config's silence on a column may not mean that it is to be captured. */
  private Optional<String> objection(TableName table, Member column, String cause) {
    if (!column.name().equals(cause) && column.inputs().isEmpty()) {
      return Optional.of(
          ("the column %s of %s holds what was excluded as %s; add it to exclude_columns, from which"
                  + " it can be taken again once the table is live")
              .formatted(column.name(), table, cause));
    }
    boolean moved =
        config.excludingSection(table).isEmpty()
            && config.tables().values().stream()
                .anyMatch(section -> section.excludeColumns().contains(cause));
    return moved
        ? Optional.of(
            ("the column %s of %s was excluded, and another section still excludes that name; give"
                    + " the table a section with exclude_columns, which may be [] to capture it")
                .formatted(cause, table))
        : Optional.empty();
  }

  /** Above every change that the columns which were just read do not fit. */
  private long pos() {
    if (pos == 0) {
      pos = session.mark(List.of(new Mark.Heartbeat(session.token(), 0).encode()));
    }
    return pos;
  }
}
