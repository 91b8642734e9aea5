package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Arrival;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.gate.Occasion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The source's own users: they write rows with many duplicates and ties, and change tables. */
final class Application {
  private static final String[] CHUNK_VALUES = {
    "0", "0", "0", "0", "1", "2", "3", "5", "9", "-7", null
  };

  private final World world;
  private final Database database;
  private final Host host = new Host("application");
  private final int rows;
  private final double keyedRate;

  /** While set, it writes only when it is asked to. */
  boolean rests;

  Application(World world, Database database, int rows, double keyedRate) {
    this.keyedRate = keyedRate;
    this.world = world;
    this.database = database;
    this.rows = rows;
  }

  /** Starts transactions until the world ends, some of which stay open or hidden for long. */
  void write(int meanGapMillis, double slowRate) {
    world.after(
        1 + world.random.nextInt(2 * meanGapMillis),
        () -> {
          if (!rests) {
            writeOnce(slowRate);
          }
          write(meanGapMillis, slowRate);
        });
  }

  void writeOnce(double slowRate) {
    if (world.now() >= database.downUntil && !database.relations.isEmpty()) {
      world.spawn(host, () -> transact(slowRate));
    }
  }

  /** Inserts a row, and returns what deletes it again. Each is skipped while the table is busy. */
  Runnable insertForAWhile(Relation relation) {
    long id = database.newId();
    putAtOnce(relation, id, randomRow(relation, id));
    return () -> putAtOnce(relation, id, null);
  }

  private void putAtOnce(Relation relation, long id, Slice after) {
    Slice before = relation.visible.get(id);
    if (world.now() >= database.downUntil
        && database.relations.contains(relation)
        && relation.writers == 0
        && relation.published
        && (before != null || after != null)) {
      relation.everWritten = true;
      relation.logged.compute(id, (_, _) -> after);
      relation.visible.compute(id, (_, _) -> after);
      long address = database.pages.noteChange(relation, id, before, after);
      commitWrites(
          relation,
          List.of(Columns.of(relation).change(before, after, address)),
          Database.Half.of(before, after));
    }
  }

  /** Does nothing if the name is taken. */
  void create(TableName name) {
    if (database.find(name).isPresent()) {
      return;
    }
    Relation relation =
        new Relation(database.newId(), name, world.chance(keyedRate), world.chance(0.75));
    if (database.migrates && world.chance(0.5)) {
      // A drop can then move the chunk column to another place, or take it.
      relation.fields.add(relation.newField());
      relation.fields.add(relation.newField());
      relation.indexedId = world.pick(List.of(1, 4));
    }
    // The first tables are older than the trigger, and now and then it fails.
    boolean announced = database.anyStarted && world.chance(0.9);
    boolean filled = !announced || world.chance(0.2);
    for (int count = filled ? world.random.nextInt(rows) : 0; count > 0; count--) {
      long id = database.newId();
      relation.logged.put(id, randomRow(relation, id));
    }
    relation.visible.putAll(relation.logged);
    database.relations.add(relation);
    if (database.hasSecrets) {
      relation.secrets.add(Secrets.first());
    }
    if (announced) {
      migrate(relation);
    } else if (database.anyStarted) {
      database.triggerFailed = true;
      commit(List.of(ArrivalTrigger.fail(database)), name);
    } else {
      commit(List.of(Columns.of(relation).definedQuietly(Occasion.Logged.ARRIVAL)), name);
    }
    database.alteredMicros.computeIfPresent(name, (_, _) -> database.micros());
  }

  /**
   * The rest of a transaction that has made a table, which may wait for its grant or be dropped.
   */
  private void migrate(Relation relation) {
    List<Consumer<LogListener>> entries = new ArrayList<>();
    List<Database.Half> halves = new ArrayList<>();
    relation.logged.values().forEach(row -> halves.add(new Database.Half(row, true)));
    boolean whole = halves.isEmpty();
    relation.usable = world.chance(0.8);
    entries.add(ArrivalTrigger.fire(database, relation, past(relation)));
    halves.addAll(writeUnderLock(relation, entries));
    boolean dropped = world.stormy && world.chance(0.1);
    if (dropped) {
      database.relations.remove(relation);
      entries.add(log -> log.altered(relation.id, new Description.Dropped(), true));
    }
    long txid = database.begin();
    record(relation, database.log(txid, entries), txid, halves, whole && relation.published);
    database.running.remove(txid);
    if (dropped || !relation.usable) {
      database.alteredMicros.put(relation.name, database.micros());
    }
    if (dropped) {
      database.departures.add(Departures.of(relation, true, Departures.NOT_QUIET), database.pos);
      world.after(world.random.nextInt(500), () -> createInTheStorm(relation.name));
    } else if (!relation.usable) {
      world.after(world.random.nextInt(world.pick(List.of(5, 500))), () -> grant(relation));
    }
  }

  /** A few writes in a transaction that holds the table's lock. */
  List<Database.Half> writeUnderLock(Relation relation, List<Consumer<LogListener>> entries) {
    List<Database.Half> halves = new ArrayList<>();
    Map<Long, Slice> writes = new TreeMap<>();
    for (int count = world.random.nextInt(4); count > 0; count--) {
      halves.addAll(writeRow(relation, writes, entries));
    }
    apply(writes, relation.logged);
    apply(writes, relation.visible);
    relation.lockedRows.clear();
    return halves;
  }

  /** Ends such a transaction. */
  void commitWrites(
      Relation relation, List<Consumer<LogListener>> entries, List<Database.Half> halves) {
    long txid = database.begin();
    record(
        relation,
        database.log(txid, entries),
        txid,
        halves,
        relation.published && !halves.isEmpty());
    database.running.remove(txid);
  }

  /** The trigger leaves a table that is in use to the coordinator. */
  private void grant(Relation relation) {
    relation.usable = true;
    if (database.relations.contains(relation)
        && !relation.published
        && !relation.everWritten
        && world.stormy) {
      commit(List.of(ArrivalTrigger.fire(database, relation, past(relation))), relation.name);
    }
  }

  private static Arrival.Past past(Relation relation) {
    relation.everWritten |= !relation.logged.isEmpty();
    return relation.everWritten ? Arrival.Past.UNLOGGED : Arrival.Past.NONE;
  }

  private void record(
      Relation relation, long pos, long txid, List<Database.Half> halves, boolean logged) {
    database
        .writes(database.histories.size() - 1, relation.name)
        .put(pos, new Database.Write(txid, relation.shape().key(), halves));
    database.recordTruth(relation.name);
    // A table may wait for an operator once a secret has left its name.
    if (logged && relation.announced && world.stormy && !database.secretsMoved) {
      database.owed.add(new ArrivalOracle.Owed(relation.name, database.history(), pos));
    }
  }

  /** Makes one change of definition, unless a writer holds the table. */
  void alter(TableName spare) {
    if (database.relations.isEmpty() || world.chance(0.1)) {
      create(spare);
      return;
    }
    Relation relation = world.pick(database.relations);
    if (!lock(relation)) {
      return;
    }
    TableName name = relation.name;
    switch (world.random.nextInt(11)) {
      case 9, 10 -> database.rewrite(relation);
      case 0 -> addColumn(relation);
      case 1 -> {
        relation.renameAll();
        commitDdl(List.of(altered(relation, false)), name);
      }
      case 2 -> {
        relation.logged.replaceAll((id, _) -> randomRow(relation, id));
        relation.visible.putAll(relation.logged);
        commitDdl(List.of(altered(relation, true)), name);
      }
      case 3 -> drop(relation);
      case 4 -> swap(relation, spare);
      case 5 -> refuse(relation);
      case 6 -> {
        if (relation.keyed) {
          dropKey(relation);
        } else {
          addKey(name);
        }
      }
      default -> truncate(relation);
    }
  }

  /** Drops the table's key, if it has one, as soon as no writer holds it. */
  void dropKeySoon(TableName name) {
    Relation relation = database.find(name).filter(table -> table.keyed).orElse(null);
    if (relation == null || !world.stormy) {
      return;
    }
    if (world.now() >= database.downUntil && lock(relation)) {
      world.count("key of a wide table dropped");
      dropKey(relation);
    } else {
      world.after(20, () -> dropKeySoon(name));
    }
  }

  /** The same rows now hash to other lanes. */
  private void dropKey(Relation relation) {
    relation.keyed = false;
    relation.staysUnique = relation.id % 2 == 0;
    commitDdl(List.of(altered(relation, false)), relation.name);
  }

  /**
   * Gives a keyless table a key, unless a writer holds it. Rows that lack one are numbered anew.
   */
  void addKey(TableName name) {
    Relation relation = database.find(name).filter(table -> !table.keyed).orElse(null);
    if (relation != null && world.now() >= database.downUntil && lock(relation)) {
      world.count("key given back");
      relation.keyed = true;
      boolean rewrites =
          relation.logged.entrySet().stream()
              .anyMatch(row -> !row.getKey().toString().equals(keyOf(row.getValue())));
      if (rewrites) {
        relation.logged.replaceAll((id, _) -> randomRow(relation, id));
        relation.visible.putAll(relation.logged);
      }
      commitDdl(List.of(altered(relation, rewrites)), name);
    }
  }

  private static String keyOf(Slice row) {
    return Image.values(row, Relation.FIXED_COLUMNS).get(1);
  }

  /** Gives a table the other name or has it refused, unless a writer holds it. */
  void renameOrRefuse(TableName one, TableName other) {
    database
        .find(one)
        .filter(this::lock)
        .ifPresent(relation -> {
          if (world.chance(0.5)) {
            swap(relation, other);
          } else {
            refuse(relation);
          }
        });
  }

  /** Drops a table, perhaps renamed or truncated, and often makes a namesake a little later. */
  void replace(TableName name) {
    Relation relation = database.find(name).filter(this::lock).orElse(null);
    if (relation == null || !world.stormy) {
      return;
    }
    if (world.chance(0.3)) {
      swap(relation, new TableName("public", "aside"));
    } else if (world.chance(0.2)) {
      truncate(relation);
    }
    drop(relation);
    if (world.chance(0.7)) {
      world.after(world.pick(List.of(0, 300, 2000)), () -> createInTheStorm(name));
    }
  }

  void addColumn(Relation relation) {
    relation.fields.add(relation.newField());
    commitDdl(List.of(altered(relation, false)), relation.name);
  }

  /** The caller logs it. */
  void dropLastColumn(Relation relation) {
    relation.fields.removeLast();
    int left = relation.fields.size();
    relation.logged.replaceAll(
        (_, image) -> Image.of(Image.values(image, left + 1).subList(0, left)));
    relation.visible.putAll(relation.logged);
  }

  private void createInTheStorm(TableName name) {
    if (world.stormy) {
      create(name);
    }
  }

  private void drop(Relation relation) {
    Departures.Departure departure = Departures.of(relation, true, database.quietPos);
    database.relations.remove(relation);
    commitDdl(
        List.of(log -> log.altered(relation.id, new Description.Dropped(), true)), relation.name);
    database.departures.add(departure, database.pos);
  }

  private void refuse(Relation relation) {
    relation.usable = false;
    relation.published = false;
    relation.announced = false;
    commitDdl(List.of(altered(relation, false)), relation.name);
    world.after(world.random.nextInt(1000), this::repairAll);
  }

  void truncate(Relation relation) {
    if (lock(relation)) {
      relation.logged.clear();
      relation.visible.clear();
      database.truncatedMicros.put(relation.name, database.micros());
      commit(
          relation.published ? List.of(log -> log.truncate(relation.id)) : List.of(),
          relation.name);
      database.recordWipe(relation.name, relation);
      if (relation.published) {
        database.truncates.add(
            new Database.Truncate(relation.name, database.history(), database.pos));
      }
    }
  }

  void repairAll() {
    database.relations.forEach(relation -> relation.usable = true);
  }

  private void swap(Relation relation, TableName to) {
    TableName from = relation.name;
    Optional<Relation> other = database.find(to);
    if (!from.equals(to) && other.map(this::lock).orElse(true)) {
      List<Consumer<LogListener>> entries = new ArrayList<>();
      // As in PostgreSQL, each rename is a command of its own, and a swap needs a third name.
      other.ifPresent(held -> rename(held, new TableName("public", "interim"), entries));
      if (other.isEmpty() && relation.announced && relation.published && world.chance(0.3)) {
        // The triggers of earlier releases log no arrival.
        world.count("rename with no arrival");
        relation.name = to;
        relation.announced = false;
        entries.add(altered(relation, false));
      } else {
        rename(relation, to, entries);
      }
      other.ifPresent(held -> rename(held, from, entries));
      commitDdl(entries, from, to);
      database.recordWipe(from, relation);
      other.ifPresent(swapped -> database.recordWipe(to, swapped));
    }
  }

  private void rename(Relation relation, TableName to, List<Consumer<LogListener>> entries) {
    relation.name = to;
    entries.add(altered(relation, false));
    entries.add(ArrivalTrigger.fire(database, relation, Arrival.Past.ELSEWHERE));
  }

  /** Readers that hold the table are ended, as the coordinator's guard would end them. */
  boolean lock(Relation relation) {
    if (relation.writers == 0) {
      List.copyOf(database.connections).stream()
          .filter(connection -> connection.reading == relation.id)
          .forEach(Connection::kill);
    }
    return relation.writers == 0;
  }

  private static Consumer<LogListener> altered(Relation relation, boolean imagesChanged) {
    return Columns.of(relation).defined(Occasion.Logged.ALTERATION, imagesChanged);
  }

  void commitDdl(List<Consumer<LogListener>> entries, TableName... changed) {
    commit(entries, changed);
    Arrays.stream(changed).forEach(name -> database.alteredMicros.put(name, database.micros()));
    database.recopied.addAll(List.of(changed));
  }

  private void commit(List<Consumer<LogListener>> entries, TableName... changed) {
    long txid = database.begin();
    database.log(txid, entries);
    database.running.remove(txid);
    Arrays.stream(changed).forEach(database::recordTruth);
  }

  private void transact(double slowRate) {
    if (database.relations.isEmpty()) {
      return;
    }
    Relation relation = world.pick(database.relations);
    int crashes = database.crashes;
    long txid = database.begin();
    Map<Long, Slice> writes = new TreeMap<>();
    List<Consumer<LogListener>> entries = new ArrayList<>();
    List<Database.Half> halves = new ArrayList<>();
    boolean logged = relation.published;
    relation.writers++;
    for (int count =
            world.chance(0.05)
                ? 6 + world.random.nextInt(relation.id % 2 == 0 ? 90 : 12)
                : 1 + world.random.nextInt(2);
        count > 0;
        count--) {
      halves.addAll(writeRow(relation, writes, entries));
    }
    world.sleep(delay(slowRate));
    if (crashes != database.crashes) {
      return;
    }
    apply(writes, relation.logged);
    record(relation, database.logRoutine(txid, entries), txid, halves, logged);
    world.sleep(delay(slowRate));
    if (crashes == database.crashes) {
      apply(writes, relation.visible);
      database.running.remove(txid);
      relation.lockedRows.removeAll(writes.keySet());
      relation.writers--;
    }
  }

  private List<Database.Half> writeRow(
      Relation relation, Map<Long, Slice> writes, List<Consumer<LogListener>> entries) {
    List<Long> free =
        relation.visible.keySet().stream().filter(id -> !relation.lockedRows.contains(id)).toList();
    boolean insert = free.isEmpty() || world.chance(free.size() < rows ? 0.4 : 0.1);
    long id = insert ? database.newId() : world.pick(free);
    Slice before = relation.visible.get(id);
    Slice after = insert || world.chance(0.6) ? randomRow(relation, id) : null;

    relation.lockedRows.add(id);
    relation.everWritten = true;
    writes.put(id, after);
    if (relation.published) {
      entries.add(
          Columns.of(relation)
              .change(before, after, database.pages.noteChange(relation, id, before, after)));
    }
    List<Database.Half> halves = Database.Half.of(before, after);
    if (halves.size() == 2) {
      database.updated.add(halves.getFirst());
    }
    return halves;
  }

  private long delay(double slowRate) {
    return world.random.nextInt(world.stormy && world.chance(slowRate) ? 900 : 10);
  }

  private static void apply(Map<Long, Slice> writes, Map<Long, Slice> rows) {
    writes.forEach((id, image) -> rows.compute(id, (_, _) -> image));
  }

  private Slice randomRow(Relation relation, long id) {
    List<String> values = new ArrayList<>();
    values.add(CHUNK_VALUES[world.random.nextInt(CHUNK_VALUES.length)]);
    values.add(
        Long.toString(relation.keyed || relation.staysUnique ? id : world.random.nextInt(4)));
    for (Relation.Field field : relation.fields.subList(values.size(), relation.fields.size())) {
      values.add(
          field.id() == relation.indexedId
              ? CHUNK_VALUES[world.random.nextInt(CHUNK_VALUES.length)]
              : world.chance(0.7) ? null : "1");
    }
    return Image.of(values);
  }
}
