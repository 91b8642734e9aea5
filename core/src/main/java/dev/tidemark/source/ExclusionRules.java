package dev.tidemark.source;

import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Withholding;
import dev.tidemark.model.table.Withholding.Upgrade;
import dev.tidemark.model.table.Withholding.Withheld;
import dev.tidemark.source.ExclusionMemory.Known;
import dev.tidemark.source.TableColumns.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds what one node's config excludes to what is known to be withheld. Nothing here ever takes a
 * column off a record, so any node may apply these rules, to the present or to the log of any time.
 *
 * @param lists the {@code exclude_columns} that hold for a name
 * @param hasSection whether that list is in a section of exactly that name
 */
public record ExclusionRules(
    Function<TableName, Set<String>> lists, Predicate<TableName> hasSection) {
  /** As a position in the log: no column is withheld for an earlier time's sake. */
  public static final long PRESENT = Long.MAX_VALUE;

  private static final long BEFORE_THE_LOG = 1;

  /** What lasts longer is stronger, and then what a config has asked for. */
  private static final Comparator<Withheld> STRENGTH =
      Comparator.comparingLong((Withheld one) -> one.inForce() ? Long.MAX_VALUE : one.untilPos())
          .thenComparing(one -> one.listedAs() != null);

  /** The relation's record, or else one that withholds nothing yet. */
  public Withholding recordOf(Known known, long relation, TableName name) {
    Withholding stored = known.byRelation().get(relation);
    if (stored != null) {
      return stored;
    }
    List<TableName> formerNames =
        known.routedNames().getOrDefault(relation, List.of()).stream()
            .filter(former -> lists.apply(name).isEmpty() && !lists.apply(former).isEmpty())
            .toList();
    return new Withholding(relation, 0, name, section(name), formerNames, List.of());
  }

  /** As {@link Withholding#section}. */
  public @Nullable List<String> section(TableName name) {
    return hasSection.test(name) ? List.copyOf(new TreeSet<>(lists.apply(name))) : null;
  }

  /** The names that the config excludes for this name, and for the record's. */
  public Set<String> listed(Withholding record, TableName name) {
    Set<String> listed = new TreeSet<>(lists.apply(name));
    listed.addAll(lists.apply(record.name()));
    record.formerNames().forEach(former -> listed.addAll(lists.apply(former)));
    return listed;
  }

  /**
   * Those that the table must have: its own list, or else what its former names list and it was
   * never found with. A former name's list may since have been edited for another table.
   */
  public Set<String> required(Withholding record, TableName name) {
    Set<String> own = lists.apply(name);
    if (!own.isEmpty()) {
      return own;
    }
    Set<String> required = listed(record, name);
    record.columns().stream()
        .map(Withheld::listedAs)
        .filter(Objects::nonNull)
        .forEach(required::remove);
    return required;
  }

  /** The table's record, with all that must be withheld in the log above {@code pos}. */
  public Withholding tightened(Known known, TableColumns table, long pos) {
    Withholding record = recordOf(known, table.relation(), table.name());
    Withholding namesake = known.byName().get(table.name());
    if (record.version() == 0 && namesake != null) {
      record = inherited(record, namesake, table);
    }
    Map<String, String> aliases = aliases(known, record, table.name());
    List<Withheld> columns = new ArrayList<>(record.columns());
    for (Member column : table.columns()) {
      String cause = aliases.get(column.name());
      if (cause != null) {
        add(columns, new Withheld(column.number(), column.name(), cause, 0));
      }
    }
    Withholding sure = tightened(record.with(record.formerNames(), columns), table, pos);
    return sure.upgrade() == null ? sure : tightened(withSuspects(sure, table), table, pos);
  }

  /** With the columns that an excluded one may have become during an upgrade. */
  Withholding withSuspects(Withholding record, TableColumns table) {
    Upgrade upgrade = record.upgrade();
    if (upgrade == null) {
      return record;
    }
    List<Withheld> columns = new ArrayList<>(record.columns());
    for (Member column : UnseenRenames.suspects(upgrade, listed(record, table.name()), table)) {
      if (strongest(columns, one -> isOf(one, column) && one.listedAs() != null).isEmpty()) {
        add(columns, new Withheld(column.number(), column.name(), Withholding.UNSURE, 0));
      }
    }
    List<Integer> numbers = table.columns().stream().map(Member::number).toList();
    boolean firstLook = upgrade.judged().isEmpty() && !numbers.contains(0);
    return record
        .with(record.formerNames(), List.copyOf(columns))
        .with(firstLook ? new Upgrade(upgrade.emitted(), numbers) : upgrade);
  }

  /**
   * The names that this table's excluded columns have taken in other tables, each with the listed
   * name. A partition or a copy is made with such a name, and has no rename of its own to tell by.
   * Where the record has a name already, it knows better. A table that has yet to be started takes
   * over mere suspicions too, as such, so that it fails and does not go live without a column.
   */
  public Map<String, String> aliases(Known known, Withholding record, TableName name) {
    if (known.aliases().isEmpty() && known.suspects().isEmpty()) {
      return Map.of();
    }
    Set<String> causes = listed(record, name);
    record.columns().stream()
        .filter(Withheld::inForce)
        .map(Withheld::listedAs)
        .filter(Objects::nonNull)
        .forEach(causes::add);
    Map<String, String> aliases = new HashMap<>();
    for (String cause : causes) {
      known.aliases().getOrDefault(cause, Set.of()).forEach(alias -> aliases.put(alias, cause));
      if (!known.routedNames().containsKey(record.relation())) {
        known
            .suspects()
            .getOrDefault(cause, Set.of())
            .forEach(suspect -> aliases.putIfAbsent(suspect, Withholding.UNSURE));
      }
    }
    record.columns().stream()
        .filter(column -> column.listedAs() != null)
        .forEach(column -> aliases.remove(column.name()));
    return aliases;
  }

  public Withholding tightened(Withholding record, TableColumns table, long pos) {
    Set<String> listed = listed(record, table.name());
    List<Withheld> columns = new ArrayList<>(record.columns());
    for (Member column : table.columns()) {
      revive(columns, column, listed, pos);
      strongest(columns, one -> isOf(one, column) && one.holdsAbove(pos))
          .ifPresent(cause -> add(columns, like(cause, column)));
      if (listed.contains(column.name())) {
        add(columns, new Withheld(column.number(), column.name(), column.name(), 0));
      }
    }
    for (Member column : table.columns()) {
      for (Member input : column.inputs().isEmpty() ? List.<Member>of() : table.columns()) {
        if (column.inputs().contains(input.name())) {
          strongest(
                  columns, one -> isOf(one, input) && one.listedAs() != null && one.holdsAbove(pos))
              .ifPresent(cause -> add(columns, like(cause, column, true)));
        }
      }
      if (column.ungranted()) {
        add(columns, new Withheld(column.number(), column.name(), null, 0));
      }
    }
    boolean otherName = !table.name().equals(record.name()) && !lists.apply(table.name()).isEmpty();
    return record.with(
        otherName ? both(record.formerNames(), List.of(table.name())) : record.formerNames(),
        List.copyOf(columns));
  }

  /**
   * Withholds a column that is there after its drop. It is only a suspect if its name is new, as
   * the number may have been given out again, or if it has left the list, as its drop forced that.
   */
  private static void revive(List<Withheld> columns, Member column, Set<String> listed, long pos) {
    Predicate<Withheld> undone =
        one ->
            one.dropped()
                && column.number() != 0
                && one.number() == column.number()
                && !one.holdsAbove(pos);
    Withheld last = strongest(columns, undone).orElse(null);
    if (last == null) {
      return;
    }
    columns.replaceAll(one -> undone.test(one) ? one.endedAt(one.untilPos(), false) : one);
    boolean knownName =
        columns.stream().anyMatch(one -> isOf(one, column) && one.name().equals(column.name()));
    Optional<String> cause =
        Stream.of(last.listedAs(), last.origin())
            .filter(name -> knownName && name != null && listed.contains(name))
            .findFirst();
    add(
        columns,
        new Withheld(
            column.number(),
            column.name(),
            cause.orElse(Withholding.UNSURE),
            0,
            cause.isPresent() && last.generated(),
            null,
            true));
  }

  public static boolean isOf(Withheld withheld, Member column) {
    return column.number() == 0
        ? withheld.name().equals(column.name())
        : withheld.number() == column.number();
  }

  public static List<TableName> both(List<TableName> some, List<TableName> others) {
    return Stream.concat(some.stream(), others.stream()).distinct().toList();
  }

  /**
   * A restore gives tables and columns new ids, so they are found by name. A column may be back at
   * an earlier name. Within one history, a namesake with none of these columns is another table.
   */
  private static Withholding inherited(
      Withholding blank, Withholding namesake, TableColumns table) {
    List<Withheld> found = new ArrayList<>();
    for (Withheld old : namesake.columns()) {
      if (old.inForce() && old.listedAs() != null) {
        Stream.concat(Stream.of(old), namesake.columns().reversed().stream())
            .filter(alias -> alias.number() == old.number())
            .flatMap(
                alias -> table.columns().stream().filter(one -> one.name().equals(alias.name())))
            .findFirst()
            .ifPresent(column -> add(found, like(old, column)));
      }
    }
    if (namesake.relation() == 0) {
      found.addAll(UnseenRenames.suspects(namesake, found, table));
      for (Withheld old : namesake.columns()) {
        if (old.dropped() && !namesake.order().contains(old.name())) {
          table.columns().stream()
              .filter(column -> column.name().equals(old.name()))
              .forEach(column -> add(found, like(old, column).endedAt(BEFORE_THE_LOG, true)));
        }
      }
    }
    Upgrade upgrade = namesake.upgrade();
    return found.isEmpty() && namesake.relation() != 0
        ? blank
        : new Withholding(
            blank.relation(),
            0,
            blank.name(),
            namesake.name().equals(blank.name()) ? namesake.section() : blank.section(),
            both(blank.formerNames(), namesake.formerNames()),
            found,
            namesake.order(),
            namesake.heirs(),
            upgrade != null && upgrade.judged().isEmpty() ? upgrade : null);
  }

  private static Withheld like(Withheld cause, Member column) {
    return like(cause, column, cause.generated());
  }

  private static Withheld like(Withheld cause, Member column, boolean generated) {
    return new Withheld(
        column.number(),
        column.name(),
        cause.listedAs(),
        cause.untilPos(),
        generated,
        cause.origin(),
        false);
  }

  /** Keeps one entry for each name of each column. */
  private static void add(List<Withheld> columns, Withheld added) {
    for (int index = 0; index < columns.size(); index++) {
      Withheld old = columns.get(index);
      if (old.number() == added.number() && old.name().equals(added.name())) {
        if (STRENGTH.compare(added, old) > 0) {
          columns.set(index, old.origin() == null ? added : added.withOrigin(old.origin()));
        }
        return;
      }
    }
    columns.add(added);
  }

  private static Optional<Withheld> strongest(List<Withheld> columns, Predicate<Withheld> wanted) {
    return columns.stream().filter(wanted).max(STRENGTH);
  }
}
