package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.gate.Occasion;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Columns whose value must reach no topic. The config lists one name for all tables, and migrations
 * move the secrets out from under it. Output follows from the journal and the reads, so those are
 * watched.
 */
final class Secrets {
  static final String VALUE = "4111111111111111";
  static final String LISTED = "pan";

  /** Above the id of any other column. */
  private static final int FIRST_ID = 1000;

  private final World world;
  private final Database database;
  private final Broker broker;
  private final Application application;

  Secrets(Simulation simulation) {
    world = simulation.world;
    database = simulation.database;
    broker = simulation.broker;
    application = simulation.application;
  }

  static Column column(int id, String name) {
    return new Column(name, "bigint", Column.Kind.INTEGER, Column.Order.NUMBER, true, List.of())
        .withId(id);
  }

  static Column first() {
    return column(FIRST_ID, LISTED);
  }

  static void checkRead(Shape shape) {
    if (shape.columns().stream().anyMatch(column -> column.id() >= FIRST_ID)) {
      throw new AssertionError("a secret column is read: " + shape);
    }
  }

  static void checkJournaled(Batch batch) {
    for (Entry entry : batch.entries()) {
      if (entry instanceof Entry.Row row
          && Stream.of(row.before(), row.after())
              .filter(Objects::nonNull)
              .map(Slice::text)
              .anyMatch(text -> text.contains(VALUE))) {
        throw new AssertionError("a secret is in the journal: " + row);
      }
    }
  }

  /** Changes one table's secret columns, in one transaction. It is left with the listed name. */
  void migrate() {
    if (database.relations.isEmpty()) {
      return;
    }
    Relation table = world.pick(database.relations);
    if (mayGoByItsSection(table) || !application.lock(table)) {
      return;
    }
    List<Consumer<LogListener>> entries = new ArrayList<>();
    database.secretsMoved = true;
    Column listed = table.secrets.removeLast();
    switch (world.random.nextInt(4)) {
      case 0 -> table.secrets.clear();
      case 1 -> table.secrets.add(column(listed.id(), "old_" + listed.id()));
      default -> {
        // The table ends with the names that it had, and the secret under a captured one.
        if (table.fields.size() > Relation.FIXED_COLUMNS && table.secrets.isEmpty()) {
          String name = table.shape().columns().getLast().name();
          application.dropLastColumn(table);
          table.secrets.add(listed);
          entries.add(Columns.of(table).defined(Occasion.Logged.ALTERATION, true));
          table.secrets.set(0, column(listed.id(), name));
          world.count("secret disguised");
        } else {
          table.secrets.add(listed);
          application.addColumn(table);
          return;
        }
      }
    }
    table.secrets.add(column(listed.id() + 1, LISTED));
    entries.add(Columns.of(table).defined(Occasion.Logged.ALTERATION, false));
    application.commitDdl(entries, table.name);
    world.trace(List.of("migrated", database.pos, Columns.of(table).all()));
  }

  /** Until a node has seen a first table, the config's names are all that says what is secret. */
  private boolean mayGoByItsSection(Relation table) {
    TableRecord record = broker.tables.of(table.name);
    boolean listed =
        broker.tables.all().values().stream()
            .anyMatch(one -> one.first() || one.admission() != null);
    return !isOnRecord(table)
        && (!database.anyStarted || !listed || (record != null && record.first()));
  }

  private boolean isOnRecord(Relation table) {
    return broker.gates.gates().stream()
        .anyMatch(history ->
            history.relation() == table.id
                && history.name().equals(table.name)
                && (history.latest() != null || history.sighted() != null));
  }

  /** Lists the secrets of each table that waits, and allows the rest. It repeats. */
  void attend() {
    for (GateHistory history : broker.gates.gates()) {
      Gate gate = history.latest();
      if (gate != null
          && gate.cells().stream()
              .anyMatch(cell -> cell.waits() || cell.state() == Gate.State.UNLISTED)) {
        database.relations.stream()
            .filter(table -> table.id == history.relation())
            .forEach(this::decide);
      }
    }
    world.after(world.pick(List.of(300, 1500)), this::attend);
  }

  private void decide(Relation table) {
    world.count("operator decided a column");
    broker.oracle.excuses.askForRepair(table.name);
    List<Integer> deny = table.secrets.stream().map(Column::id).toList();
    List<Integer> allow = table.shape().columns().stream().map(Column::id).toList();
    database.edit(List.of(Occasion.Edit.of(table.id, deny, allow)));
  }
}
