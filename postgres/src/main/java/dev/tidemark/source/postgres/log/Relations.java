package dev.tidemark.source.postgres.log;

import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description.Refused;
import dev.tidemark.source.LogExclusions;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.TableColumns;
import dev.tidemark.source.postgres.catalog.Attribute;
import dev.tidemark.source.postgres.catalog.CaptureProblems;
import dev.tidemark.source.postgres.catalog.ColumnLookup;
import dev.tidemark.source.postgres.catalog.Definition;
import dev.tidemark.source.postgres.catalog.GeneratedColumns;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The tables as the log has described them. One map serves all transactions: a table's columns
 * change only under an exclusive lock, and the server describes it again after every change and
 * every rollback of one.
 *
 * <p>The server does not say which columns are generated. That comes from the catalog when the tail
 * starts, and from the event triggers after that. One that has been dropped since is still on the
 * record of withheld columns.
 */
final class Relations {
  private final SourceOptions options;
  private final LogExclusions exclusions;
  private final Map<Integer, Relation> relations = new HashMap<>();
  private final Map<Long, GeneratedColumns> generatedColumns;

  /** The tables whose last definition in the present transaction has a column with no grant. */
  private final Map<Long, Definition> partlyGranted = new LinkedHashMap<>();

  /** Those from which it has dropped such a column, which the rows that were read still hold. */
  private final Map<Long, Refused> droppedUngranted = new LinkedHashMap<>();

  /** For the log above {@code startPos}. */
  Relations(Database database, SourceOptions options, long startPos) {
    exclusions =
        options
            .exclusions()
            .inLog(
                startPos,
                new ColumnLookup(database, Names.of(options.pipeline())).ofListed(options));
    this.options = options.with(exclusions);
    generatedColumns = new HashMap<>(GeneratedColumns.take(database));
  }

  /** Those by which the log's own definitions are to be described. */
  SourceOptions options() {
    return options;
  }

  /** Rises at the latest when the catalog has been told of a withheld column. */
  long revision() {
    return exclusions.revision();
  }

  /** All that is decoded must be delivered through this. */
  LogListener watching(LogListener listener) {
    return exclusions.watching(listener);
  }

  @Nullable Relation get(int id) {
    Relation known = relations.get(id);
    if (known != null && known.revision() != exclusions.revision()) {
      describe(id, known.name(), known.fields());
      return relations.get(id);
    }
    return known;
  }

  void describe(int id, TableName name, List<Relation.Field> fields) {
    GeneratedColumns known =
        generatedColumns.getOrDefault(Integer.toUnsignedLong(id), GeneratedColumns.NONE);
    relations.put(id, Relation.of(id, name, fields, options, exclusions, known));
  }

  /** Follows a command as soon as it is read, as rows may follow in the same transaction. */
  void proposed(List<DdlChange> alterations) {
    List<Definition> tables =
        alterations.stream().map(DdlChange::definition).filter(Objects::nonNull).toList();
    exclusions.learn(tables.stream().map(Definition::columns).toList());
    tables.forEach(this::addGeneratedColumns);
    alterations.stream()
        .filter(alteration -> alteration.cause() == DdlChange.Cause.UNKNOWN)
        .forEach(alteration -> exclusions.doubt(alteration.relation()));
  }

  void noteGrants(List<DdlChange> alterations) {
    for (DdlChange alteration : alterations) {
      Definition table = alteration.definition();
      if (table != null) {
        noteDroppedColumns(table, table.attributes());
      } else if (isDrop(alteration)) {
        // A table that is dropped loses all of its columns.
        Optional.ofNullable(partlyGranted.get(alteration.relation()))
            .ifPresent(last -> noteDroppedColumns(last, List.of()));
      }
      if (table != null && table.attributes().stream().anyMatch(Attribute::ungranted)) {
        partlyGranted.put(alteration.relation(), table);
      } else if (alteration.cause() != DdlChange.Cause.UNKNOWN) {
        partlyGranted.remove(alteration.relation());
      }
    }
  }

  static boolean isDrop(DdlChange alteration) {
    return alteration.definition() == null && alteration.cause() != DdlChange.Cause.UNKNOWN;
  }

  private void noteDroppedColumns(Definition table, List<Attribute> left) {
    Optional.ofNullable(partlyGranted.get(table.relation()))
        .flatMap(earlier -> missingGrantOfDropped(earlier, left))
        .map(CaptureProblems::reason)
        .or(() -> Optional.ofNullable(droppedUngranted.get(table.relation())).map(Refused::reason))
        .ifPresent(why -> droppedUngranted.put(table.relation(), new Refused(table.name(), why)));
  }

  private Optional<Problem> missingGrantOfDropped(Definition earlier, List<Attribute> left) {
    List<Integer> kept = left.stream().map(Attribute::number).toList();
    List<TableColumns.Member> dropped =
        earlier.columnsWithGrants().columns().stream()
            .filter(column -> column.ungranted() && !kept.contains(column.number()))
            .toList();
    return dropped.isEmpty()
        ? Optional.empty()
        : earlier.missingGrant(
            new TableColumns(earlier.relation(), earlier.name(), dropped), options);
  }

  /**
   * Withholds the columns that the transaction has left without a grant, and returns the tables
   * that need one. The rows that have been read of those may hold such a column.
   */
  Map<Long, Refused> settleGrants() {
    if (partlyGranted.isEmpty() && droppedUngranted.isEmpty()) {
      return Map.of();
    }
    exclusions.learn(partlyGranted.values().stream().map(Definition::columnsWithGrants).toList());
    Map<Long, Refused> refused = new LinkedHashMap<>(droppedUngranted);
    droppedUngranted.clear();
    partlyGranted.forEach((relation, table) ->
        table
            .missingGrant(table.columnsWithGrants(), options)
            .ifPresent(why ->
                refused.put(relation, new Refused(table.name(), CaptureProblems.reason(why)))));
    partlyGranted.clear();
    return refused;
  }

  private void addGeneratedColumns(Definition table) {
    if (!table.generatedColumns().equals(GeneratedColumns.NONE)) {
      generatedColumns.merge(table.relation(), table.generatedColumns(), GeneratedColumns::and);
    }
  }

  /**
   * Follows a committed command. Its transaction has been read whole, and the server describes a
   * table before it sends rows of it, so nothing more is needed of one that was dropped.
   */
  void committed(DdlChange alteration) {
    if (alteration.definition() != null) {
      committed(alteration.definition());
    } else if (isDrop(alteration)) {
      relations.remove((int) alteration.relation());
      generatedColumns.remove(alteration.relation());
    }
  }

  /** Before version 16, the server does not describe a table again when its schema is renamed. */
  private void committed(Definition table) {
    if (table.attributes().stream().allMatch(column -> column.inputs() != null)) {
      generatedColumns.remove(table.relation());
      addGeneratedColumns(table);
    }
    Relation old = relations.get((int) table.relation());
    if (old != null) {
      describe((int) table.relation(), table.name(), old.fields());
    }
  }
}
