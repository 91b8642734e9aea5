package dev.tidemark.source;

import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.Withholding;
import dev.tidemark.model.table.Withholding.Withheld;
import dev.tidemark.source.ExclusionMemory.Known;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which columns a source keeps out of shapes and images: those that this node's config excludes,
 * and those that the catalog says are withheld. Safe to share between threads.
 *
 * <p>For tables as they are now, a column that Tidemark may not read is not left out. It refuses
 * its table instead.
 */
public sealed class Exclusions permits LogExclusions {
  final ExclusionRules rules;
  final ExclusionMemory memory;
  private @Nullable Known known;

  public Exclusions(ExclusionRules rules, ExclusionMemory memory) {
    this.rules = rules;
    this.memory = memory;
  }

  /** By these lists alone. */
  public static Exclusions of(Function<TableName, Set<String>> lists) {
    return new Exclusions(new ExclusionRules(lists, _ -> false), ExclusionMemory.NONE);
  }

  /** To be called before tables are described or read, as the relay may have found more. */
  public synchronized void refresh() {
    known = memory.read();
  }

  /** For the log above {@code startPos}. {@code present} has the tables as the source has now. */
  public LogExclusions inLog(long startPos, List<TableColumns> present) {
    return new LogExclusions(rules, memory, startPos, present);
  }

  /** The names of the table's columns that are left out. */
  public Set<String> among(TableColumns table) {
    return among(table, _ -> true);
  }

  /** Those of them that no list excludes. The table must be refused, as its rows are not whole. */
  public Set<String> ungranted(TableColumns table) {
    Set<String> names = among(table, withheld -> withheld.listedAs() == null);
    if (!names.isEmpty()) {
      names.removeAll(among(table, withheld -> withheld.listedAs() != null));
    }
    return names;
  }

  private Set<String> among(TableColumns table, Predicate<Withheld> wanted) {
    Withholding record = rules.tightened(known(), table, pos(table.relation()));
    Set<String> names = new TreeSet<>();
    for (Withheld withheld : record.columns()) {
      if (wanted.test(withheld) && counts(withheld, table.relation())) {
        table.columns().stream()
            .filter(column -> ExclusionRules.isOf(withheld, column))
            .forEach(column -> names.add(column.name()));
      }
    }
    return names;
  }

  /** As {@link #among}, where columns have only names. Some may be of no column that it has. */
  public Set<String> names(long relation, TableName name) {
    Withholding record = rules.recordOf(known(), relation, name);
    Set<String> names = rules.listed(record, name);
    names.addAll(rules.aliases(known(), record, name).keySet());
    record.columns().stream()
        .filter(withheld -> counts(withheld, relation))
        .forEach(withheld -> names.add(withheld.name()));
    return names;
  }

  /** Whether an excluded column was dropped from it, and so may be back after a failover. */
  public boolean hasDropped(long relation, TableName name) {
    return rules.recordOf(known(), relation, name).columns().stream().anyMatch(Withheld::dropped);
  }

  /** A table that lacks one of these is refused, as the column may have been renamed. */
  public Set<String> required(long relation, TableName name) {
    return rules.required(rules.recordOf(known(), relation, name), name);
  }

  synchronized Known known() {
    Known read = known == null ? memory.read() : known;
    known = read;
    return read;
  }

  long pos(long relation) {
    return ExclusionRules.PRESENT;
  }

  boolean counts(Withheld withheld, long relation) {
    return withheld.inForce() && withheld.listedAs() != null;
  }
}
