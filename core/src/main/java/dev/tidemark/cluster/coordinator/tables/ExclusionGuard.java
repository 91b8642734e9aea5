package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.config.TablePatterns;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.ExclusionMemory;
import dev.tidemark.source.Session.Listing;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Holds back a table that has no section, and a column that another section excludes, wherever that
 * column may hold the very values that were meant. Output cannot be taken back, and no database
 * records where a table's rows came from.
 *
 * @param all the excluded columns, by section
 * @param stray those of the sections that are misspelt, or whose table has partitions or children
 * @param tables all that the source has
 */
record ExclusionGuard(
    Config config,
    Map<String, Set<String>> all,
    Map<String, Set<String>> stray,
    List<Listing> tables) {

  static ExclusionGuard among(Config config, List<Listing> tables) {
    Map<String, Set<String>> all = config.excludedColumns();
    Map<String, Set<String>> stray = new TreeMap<>(all);
    for (Listing table : tables) {
      if (!stray.isEmpty() && !table.hasChildren()) {
        config.excludingSection(table.name()).ifPresent(stray::remove);
      }
    }
    return new ExclusionGuard(config, all, stray, tables);
  }

  /**
   * A copy that is made after an excluded column was renamed has only the new name, and keeps it
   * when the original is dropped or renamed again. A name that is only suspected counts too.
   */
  ExclusionGuard withAliases(ExclusionMemory memory) {
    if (all.isEmpty()) {
      return this;
    }
    ExclusionMemory.Known known = memory.read();
    Map<String, Set<String>> wider = new TreeMap<>();
    all.forEach((section, listed) -> {
      Set<String> names = new HashSet<>(listed);
      for (String name : listed) {
        names.addAll(known.aliases().getOrDefault(name, Set.of()));
        names.addAll(known.suspects().getOrDefault(name, Set.of()));
      }
      wider.put(section, names);
    });
    return new ExclusionGuard(config, wider, stray, tables);
  }

  /**
   * Whether a new table's rows may reach the journal before its columns have been looked at. The
   * config was written with the pipeline's first tables in view, but a later one may be a copy.
   */
  boolean trusts(TableName table, boolean firstTables) {
    return (firstTables ? stray : all).isEmpty() && doubt(table).isEmpty();
  }

  /**
   * Why the table must not be started.
   *
   * @param routed whether its relation has been let into the journal, under any name
   */
  Optional<String> objection(PendingTable table, Shape shape, boolean routed) {
    boolean neverStarted = table.lanes().stream().allMatch(lane -> lane.layout() == 0);
    // The source publishes a new table by itself, and has no doubt about a published table.
    return (neverStarted ? doubt(shape.name()) : Optional.<String>empty())
        .or(() -> columnObjection(table, shape, routed, neverStarted));
  }

  /** Whether a table that has just been created is beyond objection. */
  boolean admits(Shape shape) {
    return doubt(shape.name()).isEmpty() && (hasSection(shape) || objection(shape, all).isEmpty());
  }

  private Optional<String> doubt(TableName table) {
    return config
        .sourceOptions()
        .exclusionCheck()
        .about(table, List.of(), () -> tables.stream().map(Listing::name).toList())
        .map(doubt -> doubt.cause() + "; " + doubt.remedy());
  }

  private boolean hasSection(Shape shape) {
    return config.tables().containsKey(shape.name().toString())
        || config.excludingSection(shape.name()).isPresent();
  }

  private Optional<String> columnObjection(
      PendingTable table, Shape shape, boolean routed, boolean neverStarted) {
    if (hasSection(shape)) {
      return Optional.empty();
    }
    if (!routed && table.lanes().stream().noneMatch(lane -> lane.layout() == shape.layout())) {
      return objection(shape, all);
    }
    return neverStarted ? objection(shape, stray) : Optional.empty();
  }

  private static boolean holdsRowsOf(Column column, String section) {
    String[] type = column.type().replaceAll("[\"\\[\\]]", "").split("\\.", 2);
    return type.length == 2
        && new TablePatterns(List.of(section)).matches(new TableName(type[0], type[1]));
  }

  private static Optional<String> objection(Shape shape, Map<String, Set<String>> sections) {
    for (Map.Entry<String, Set<String>> section : sections.entrySet()) {
      for (Column column : shape.columns()) {
        if (section.getValue().contains(column.name()) || holdsRowsOf(column, section.getKey())) {
          return Optional.of(
              ("%s has the column %s, which [tables.\"%s\"] excludes, and may be a copy or a part"
                      + " of that table, or the one that was meant; give it a section with"
                      + " exclude_columns, which may be [] to capture the column")
                  .formatted(shape.name(), column.name(), section.getKey()));
        }
      }
    }
    return Optional.empty();
  }
}
