package dev.tidemark.simulator;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.History;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.gate.Occasion;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Routine migrations: columns come with a default, go, and take each other's names. Where tables
 * follow them, one excuses a repair or an emptied lane only in the cases that the manual lists.
 */
final class Migrations {
  private static final int MOST_COLUMNS = 6;

  private final Simulation simulation;
  private final World world;
  private final Database database;
  private final Application application;

  /** One transaction. */
  private final class Migration {
    final Relation table;
    final List<Consumer<LogListener>> entries = new ArrayList<>();
    boolean mayRepair;
    boolean mayEmpty;

    /** Whether its consumers learn of a default or a name only from a repair. */
    final boolean updatesSinks;

    Migration(Relation table) {
      this.table = table;
      updatesSinks = settings(table).updatesSinks();
      mayEmpty = !evolves(table) || (!simulation.setup.canTruncate() && !table.keyed);
    }

    void step() {
      int extras = table.fields.size() - Relation.FIXED_COLUMNS;
      switch (world.random.nextInt(7)) {
        case 0, 1 -> add(table.newField(), world.pick(List.of("1", "7")));
        case 2 -> rename(place(0), "r" + database.newId());
        case 3 -> swap(place(0), place(0));
        case 4 -> {
          if (extras > 0) {
            String name = drop(place(Relation.FIXED_COLUMNS));
            add(new Relation.Field(table.newField().id(), name), world.chance(0.5) ? "7" : null);
            mayRepair |= updatesSinks;
            world.count("column dropped and added under one name");
          }
        }
        case 5 -> addVolatile();
        default -> {
          if (extras > 0) {
            drop(place(Relation.FIXED_COLUMNS));
          }
        }
      }
    }

    private int place(int first) {
      return first + world.random.nextInt(table.fields.size() - first);
    }

    private void add(Relation.Field field, String initial) {
      if (widen(field, () -> initial)) {
        mayRepair |= updatesSinks && initial != null;
        announce(initial != null, List.of(new Shape.Added(field.id(), initial)));
      }
    }

    private void addVolatile() {
      if (widen(table.newField(), () -> world.chance(0.5) ? "1" : null)) {
        mayRepair = true;
        announce(true, null);
      }
    }

    private boolean widen(Relation.Field field, Supplier<String> value) {
      if (table.fields.size() >= MOST_COLUMNS) {
        return false;
      }
      rewrite(values -> values.add(value.get()));
      table.fields.add(field);
      return true;
    }

    private void rename(int place, String name) {
      mayEmpty |= !simulation.setup.canTruncate() && table.shape().key().contains(place);
      mayRepair |= updatesSinks;
      table.fields.set(place, new Relation.Field(table.fields.get(place).id(), name));
      announce(false, List.of());
    }

    private void swap(int one, int other) {
      // A table that is swapped in could not be dealt out by a name that is not its key's.
      boolean movesKeysName = !simulation.setup.canTruncate() && (one == 1 || other == 1);
      if (one != other && !movesKeysName) {
        String first = table.fields.get(one).name();
        String second = table.fields.get(other).name();
        rename(one, "r" + database.newId());
        rename(other, first);
        rename(one, second);
      }
    }

    private String drop(int place) {
      Relation.Field field = table.fields.get(place);
      mayEmpty |= database.laneFunctions.hasDealtBy(table.id, field.id());
      mayRepair |= (!table.keyed || table.indexedId == field.id()) && !isSurelyLive();
      rewrite(values -> values.remove(place));
      table.fields.remove(place);
      announce(true, List.of());
      return field.name();
    }

    private boolean isSurelyLive() {
      List<LaneProgress> lanes = lanes(table);
      return !lanes.isEmpty()
          && lanes.stream()
              .allMatch(lane ->
                  lane.state() == TableState.LIVE
                      && simulation
                              .broker
                              .shards
                              .get(lane.placement().shards().get(lane.lane()))
                              .report
                              .pos()
                          >= database.quietPos);
    }

    private void rewrite(Consumer<List<String>> edit) {
      table.logged.replaceAll((row, image) -> {
        List<String> values = new ArrayList<>(Image.values(image, table.fields.size()));
        edit.accept(values);
        database.pages.keepInPlace(row, image, Image.of(values));
        return Image.of(values);
      });
      table.visible.putAll(table.logged);
    }

    private void announce(boolean imagesChanged, List<Shape.Added> added) {
      entries.add(Columns.of(table).defined(Occasion.Logged.ALTERATION, imagesChanged, added));
    }
  }

  Migrations(Simulation simulation) {
    this.simulation = simulation;
    world = simulation.world;
    database = simulation.database;
    application = simulation.application;
  }

  void schedule(int meanGapMillis) {
    world.after(
        1 + world.random.nextInt(2 * meanGapMillis),
        () -> {
          if (world.stormy) {
            migrateSoon(world.pick(simulation.setup.names()));
            schedule(meanGapMillis);
          }
        });
  }

  private void migrateSoon(TableName name) {
    Relation table = database.find(name).orElse(null);
    if (table == null || !world.stormy) {
      return;
    }
    if (world.now() >= database.downUntil && application.lock(table)) {
      migrate(table);
    } else {
      world.after(20, () -> migrateSoon(name));
    }
  }

  private void migrate(Relation table) {
    Migration migration = new Migration(table);
    migration.step();
    List<Database.Half> halves = List.of();
    if (world.chance(0.4)) {
      halves = application.writeUnderLock(table, migration.entries);
      migration.step();
    }
    if (migration.entries.isEmpty() && halves.isEmpty()) {
      return;
    }

    if (evolves(table)) {
      lanes(table)
          .forEach(lane ->
              world.count(
                  "migration while " + (lane.scanPercent() > 0 ? "scanning" : lane.state())));
    }
    application.commitWrites(table, migration.entries, halves);
    world.trace(
        List.of(
            "migration",
            database.pos,
            table.name,
            List.copyOf(table.fields),
            migration.mayRepair,
            migration.mayEmpty));
    if (migration.mayEmpty) {
      database.recopied.add(table.name);
    }
    if (migration.mayEmpty || migration.mayRepair || !table.published || database.hasSecrets) {
      database.alteredMicros.put(table.name, database.micros());
    }
  }

  private boolean evolves(Relation table) {
    return settings(table).evolves();
  }

  private Settings settings(Relation table) {
    Catalog.Binding bound = simulation.broker.binding;
    boolean byDefault = (bound == null ? History.FIRST : bound.history()).evolves();
    return simulation.setup.config().settings(table.name, List.of(), List.of(), byDefault);
  }

  private List<LaneProgress> lanes(Relation table) {
    return simulation.broker.shards.stream()
        .flatMap(shard -> shard.lanes.values().stream())
        .filter(lane -> lane.placement().table().equals(table.name))
        .toList();
  }
}
