package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Arrival;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogListener;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * An application with two partitioned tables. Few keys are in use, so each passes through many
 * leaves. A leaf holds one slot of them, or is the catch-all, and a detached table holds any.
 */
final class PartitionTrees {
  private static final int SLOTS = 4;
  private static final int KEYS_PER_SLOT = 4;
  private static final int CATCH_ALL = -1;
  private static final int NAMES = 9;

  private static final class Root {
    final long id;
    TableName name;
    boolean keyed = true;

    Root(long id, String name) {
      this.id = id;
      this.name = new TableName("public", name);
    }
  }

  private record Seat(Root root, int slot) {}

  /** The relations whose drops the log does not show, as if they had failed before. */
  final Set<Long> unannounced = new HashSet<>();

  /** The names under which a table was dropped unannounced. */
  final Set<TableName> disturbed = new HashSet<>();

  /** The relations that DDL has met, and the catch-alls, which inherit the keys of those. */
  final Set<Long> altered = new HashSet<>();

  private final World world;
  private final Database database;
  private final Predicate<TableName> isMoving;
  private final Edges edges;
  private final boolean hasOneRoot;

  private final double silentRate;
  private final double rekeyRate;
  private final List<Root> roots;
  private final Map<Long, Seat> seats = new HashMap<>();

  // The transaction that is being made.
  private final List<Consumer<LogListener>> entries = new ArrayList<>();
  private final List<LongConsumer> atCommit = new ArrayList<>();
  private final Map<TableName, List<Database.Half>> halves = new TreeMap<>();
  private boolean hasDdl;

  PartitionTrees(
      World world,
      Database database,
      Edges edges,
      boolean hasOneRoot,
      Predicate<TableName> isMoving) {
    this.edges = edges;
    this.hasOneRoot = hasOneRoot;
    this.isMoving = isMoving;
    this.world = world;
    this.database = database;
    silentRate = world.pick(List.of(0.0, 0.0, 0.0, 1.0));
    rekeyRate = world.pick(List.of(0.0, 0.0, 0.5));
    roots = List.of(new Root(database.newId(), "a"), new Root(database.newId(), "b"));
    if (world.chance(0.7)) {
      create(new TableName("public", "rest"), new Seat(roots.getFirst(), CATCH_ALL));
    }
    if (hasOneRoot) {
      // Until a pattern has had a leaf, it puts plain tables in the topic, which promises nothing.
      create(freeName().orElseThrow(), new Seat(someRoot(), world.random.nextInt(SLOTS)));
    }
    for (int count = 0; count < 4; count++) {
      freeSeat().ifPresent(seat -> freeName().ifPresent(name -> create(name, seat)));
      IntStream.range(0, 12).forEach(_ -> write());
    }
    // All this is from before the pipeline.
    database.relations.forEach(relation -> relation.published = false);
    entries.clear();
    halves.replaceAll((_, _) -> List.of());
    commit();
  }

  /** Changes some rows in one transaction, which may move a row to another leaf. */
  void transact() {
    IntStream.range(0, 1 + world.random.nextInt(3)).forEach(_ -> write());
    commit();
  }

  /** Runs a few commands, with writes between them, in one transaction or in several. */
  void alter() {
    for (int count = 1 + world.random.nextInt(3); count > 0; count--) {
      Optional<Relation> leaf = any(table -> seats.containsKey(table.id));
      Optional<Relation> plain = any(table -> !seats.containsKey(table.id));
      switch (world.random.nextInt(12)) {
        case 0, 1 -> freeSeat().ifPresent(seat -> freeName().ifPresent(name -> create(name, seat)));
        case 2 -> freeName().ifPresent(name -> create(name, null));
        case 3, 4 -> plain.ifPresent(table -> freeSeat().ifPresent(seat -> attach(table, seat)));
        case 5, 6 -> leaf.ifPresent(this::detach);
        case 7, 8 -> any(_ -> true).ifPresent(this::drop);
        case 9 ->
            any(_ -> true).ifPresent(table -> freeName().ifPresent(name -> rename(table, name)));
        case 10 -> any(_ -> true).ifPresent(this::truncate);
        default -> alterRoots();
      }
      hasDdl = true;
      IntStream.range(0, world.random.nextInt(6)).forEach(_ -> write());
      if (world.chance(0.5)) {
        commit();
      }
    }
    commit();
  }

  private void write() {
    long key = world.random.nextInt(SLOTS * KEYS_PER_SLOT);
    Root root = someRoot();
    Optional<Relation> table =
        world.chance(0.3) ? any(one -> !seats.containsKey(one.id)) : holder(root, slotOf(key));
    table.ifPresent(found -> set(found, key, world.chance(0.7) ? row(key) : null));
  }

  private Relation create(TableName name, Seat seat) {
    Relation table = new Relation(database.newId(), name, seat == null || seat.root().keyed, true);
    table.published = true;
    Map<Long, Slice> taken = seat == null ? Map.of() : rowsOfCatchAll(seat);
    taken
        .keySet()
        .forEach(key -> holder(seat.root(), CATCH_ALL).ifPresent(from -> set(from, key, null)));
    database.relations.add(table);
    seat(table, seat);
    arrive(table, Arrival.Past.NONE);
    taken.forEach((key, row) -> set(table, key, row));
    world.count(taken.isEmpty() ? "table created" : "catch-all split");
    return table;
  }

  /** The catch-all's rows are copied first and deleted afterwards, as people do by hand. */
  private void attach(Relation table, Seat seat) {
    for (long key : List.copyOf(table.logged.keySet())) {
      boolean fits =
          seat.slot() == CATCH_ALL
              ? occupant(new Seat(seat.root(), slotOf(key))).isEmpty()
              : seat.slot() == slotOf(key);
      if (!fits) {
        set(table, key, null);
      }
    }
    Map<Long, Slice> taken = rowsOfCatchAll(seat);
    taken.forEach((key, row) -> set(table, key, row));
    taken
        .keySet()
        .forEach(key -> holder(seat.root(), CATCH_ALL).ifPresent(from -> set(from, key, null)));
    seat(table, seat);
    announce(table);
    atCommit.add(_ -> database.departures.attached(table.id));
    world.count("attached");
  }

  private void detach(Relation table) {
    depart(table, false, true);
    seat(table, null);
    announce(table);
    world.count("detached");
    // As an archive job does.
    switch (world.random.nextInt(6)) {
      case 0 -> truncate(table);
      case 1 -> List.copyOf(table.logged.keySet()).forEach(key -> set(table, key, null));
      case 2 -> freeName().ifPresent(name -> rename(table, name));
      default -> {}
    }
  }

  private void drop(Relation table) {
    altered.add(table.id);
    boolean silent = world.chance(silentRate);
    depart(table, true, !silent);
    endReads(table);
    world.trace(List.of("DDL", database.pos, table.name, table.id, "dropped"));
    database.relations.remove(table);
    seats.remove(table.id);
    halves.putIfAbsent(table.name, new ArrayList<>());
    if (silent) {
      unannounced.add(table.id);
      disturbed.add(table.name);
    } else {
      entries.add(log -> log.altered(table.id, new Description.Dropped(), true));
    }
  }

  private void rename(Relation table, TableName name) {
    halves.putIfAbsent(table.name, new ArrayList<>());
    TableName former = table.name;
    atCommit.add(_ -> database.recordWipe(former, table));
    table.name = name;
    announce(table);
    arrive(table, Arrival.Past.ELSEWHERE);
  }

  private void truncate(Relation table) {
    altered.add(table.id);
    endReads(table);
    world.trace(List.of("DDL", database.pos, table.name, table.id, "truncated"));
    TableName name = table.name;
    boolean attached = seats.containsKey(table.id);
    atCommit.add(pos -> edges.truncated(name, pos, attached));
    table.logged.clear();
    table.visible.clear();
    halves.putIfAbsent(table.name, new ArrayList<>());
    if (table.published) {
      entries.add(log -> log.truncate(table.id));
    }
  }

  /** Gives every table that lacks a key one. */
  void restoreKeys() {
    roots.stream().filter(root -> !root.keyed).forEach(this::toggleKey);
    for (Relation table : database.relations) {
      if (!table.keyed) {
        table.keyed = true;
        announce(table);
      }
    }
    hasDdl = true;
    commit();
  }

  /** Gives a table its former name, and any other that has this one a name of its own. */
  void renameBack(TableName present, TableName former) {
    database
        .find(present)
        .ifPresent(table -> {
          database
              .find(former)
              .ifPresent(other -> rename(other, new TableName("public", "t_" + other.id)));
          rename(table, former);
          hasDdl = true;
          commit();
          world.count("renamed back");
        });
  }

  private void alterRoots() {
    if (world.chance(rekeyRate)) {
      toggleKey(someRoot());
    } else {
      swapRoots();
    }
  }

  /** The rows stay unique either way, so the key can always return. */
  private void toggleKey(Root root) {
    root.keyed = !root.keyed;
    for (Relation table : database.relations) {
      Seat seat = seats.get(table.id);
      if (seat != null && seat.root().equals(root)) {
        Attachment was = table.attachment;
        table.keyed = root.keyed;
        table.attachment =
            new Attachment(was.root(), was.stamp(), was.catchAll(), root.keyed, table.parents);
        announce(table);
      }
    }
    world.count(root.keyed ? "root regained its key" : "root lost its key");
  }

  /** The log does not tell of a root's name. */
  private void swapRoots() {
    TableName first = roots.getFirst().name;
    roots.getFirst().name = roots.getLast().name;
    roots.getLast().name = first;
    for (Relation table : database.relations) {
      Seat seat = seats.get(table.id);
      table.parents = seat == null ? List.of() : List.of(seat.root().name);
      altered.add(table.id);
    }
    world.count("roots swapped");
  }

  private void seat(Relation table, Seat seat) {
    seats.compute(table.id, (_, _) -> seat);
    if (seat != null && seat.slot() == CATCH_ALL) {
      altered.add(table.id);
    }
    table.keyed |= seat != null && seat.root().keyed;
    table.parents = seat == null ? List.of() : List.of(seat.root().name);
    table.attachment =
        seat == null
            ? Attachment.NONE
            : new Attachment(
                    seat.root().id,
                    "" + database.newId(),
                    seat.slot() == CATCH_ALL,
                    seat.root().keyed)
                .under(table.parents);
  }

  private void depart(Relation table, boolean dropped, boolean logged) {
    long quietPos = logged && !hasDdl ? database.quietPos : Departures.NOT_QUIET;
    Departures.Departure departure = Departures.of(table, dropped, quietPos);
    atCommit.add(pos -> database.departures.add(departure, pos));
  }

  private void announce(Relation table) {
    altered.add(table.id);
    endReads(table);
    world.trace(List.of("DDL", database.pos, table.name, table.id, table.attachment));
    if (isMoving.test(table.name)) {
      world.count("altered as it moved");
    }
    Description now = table.describe();
    entries.add(log -> log.altered(table.id, now, false));
  }

  private void arrive(Relation table, Arrival.Past past) {
    world.trace(List.of("DDL", database.pos, table.name, table.id, past));
    TableName name = table.name;
    // As the trigger does, in case a node has released it under its last name.
    table.published = true;
    Arrival arrival = new Arrival(table.shape(), table.parents, past, null);
    int earlier = halves.computeIfAbsent(name, _ -> new ArrayList<>()).size();
    atCommit.add(pos -> edges.halvesBeforeAnArrival.put(List.of(name, pos), earlier));
    entries.add(log -> log.arrived(arrival));
  }

  private void set(Relation table, long key, Slice after) {
    Slice before = table.logged.get(key);
    if (before == null && after == null) {
      return;
    }
    table.logged.compute(key, (_, _) -> after);
    table.visible.compute(key, (_, _) -> after);
    halves
        .computeIfAbsent(table.name, _ -> new ArrayList<>())
        .addAll(Database.Half.of(before, after));
    Database.Half.of(before, after)
        .forEach(half -> edges.changed(half, seats.containsKey(table.id)));
    if (seats.containsKey(table.id) && !world.counters.containsKey("roots swapped")) {
      TableName root = table.parents.getLast();
      for (Database.Half half : Database.Half.of(before, after)) {
        Edges.InRoot change = new Edges.InRoot(table.name, half, root);
        atCommit.add(pos -> edges.inRoots.computeIfAbsent(pos, _ -> new ArrayList<>()).add(change));
      }
    }
    int layout = table.layout();
    if (table.published) {
      entries.add(log -> log.change(table.id, layout, before, after));
    }
  }

  private void commit() {
    long txid = database.begin();
    long pos =
        hasDdl
            ? database.log(txid, List.copyOf(entries))
            : database.logRoutine(txid, List.copyOf(entries));
    hasDdl = false;
    database.running.remove(txid);
    atCommit.forEach(action -> action.accept(pos));
    atCommit.clear();
    halves.forEach((name, changed) -> {
      database.writes(0, name).put(pos, new Database.Write(txid, List.of(1), changed));
      database.recordTruth(name);
    });
    entries.clear();
    halves.clear();
  }

  private void endReads(Relation table) {
    List.copyOf(database.connections).stream()
        .filter(connection -> connection.reading == table.id)
        .forEach(Connection::kill);
  }

  private Map<Long, Slice> rowsOfCatchAll(Seat seat) {
    Map<Long, Slice> rows = new TreeMap<>();
    occupant(new Seat(seat.root(), CATCH_ALL)).ifPresent(table -> rows.putAll(table.logged));
    rows.keySet().removeIf(key -> slotOf(key) != seat.slot());
    return rows;
  }

  private Optional<Relation> holder(Root root, int slot) {
    return occupant(new Seat(root, slot)).or(() -> occupant(new Seat(root, CATCH_ALL)));
  }

  private Optional<Relation> occupant(Seat seat) {
    return database.relations.stream().filter(one -> seat.equals(seats.get(one.id))).findFirst();
  }

  private Optional<Seat> freeSeat() {
    Seat seat = new Seat(someRoot(), world.chance(0.3) ? CATCH_ALL : world.random.nextInt(SLOTS));
    return occupant(seat).isEmpty() ? Optional.of(seat) : Optional.empty();
  }

  private Root someRoot() {
    return roots.get(hasOneRoot || world.chance(0.8) ? 0 : 1);
  }

  private Optional<TableName> freeName() {
    TableName name = new TableName("public", "t" + world.random.nextInt(NAMES));
    return database.find(name).isEmpty() ? Optional.of(name) : Optional.empty();
  }

  private Optional<Relation> any(Predicate<Relation> wanted) {
    List<Relation> found = database.relations.stream().filter(wanted).toList();
    return found.isEmpty() ? Optional.empty() : Optional.of(world.pick(found));
  }

  private Slice row(long key) {
    return Image.of(List.of(Long.toString(database.newId()), Long.toString(key)));
  }

  private static int slotOf(long key) {
    return (int) (key / KEYS_PER_SLOT);
  }
}
