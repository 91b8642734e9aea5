package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.StoredScan;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.Protection;
import dev.tidemark.source.Session;
import dev.tidemark.source.ShapeChangedException;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.TableException;
import dev.tidemark.source.gate.Gates;
import dev.tidemark.source.gate.Occasion;
import dev.tidemark.source.gate.TableColumns;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** A session with the simulated source. */
final class SimulatedSession implements Session, Protection {
  /** Enough, by the least size of chunk that a config allows, for a table to be copied by page. */
  private static final long ROWS_FOR_PAGES = 1400;

  private record Logged(long pos, List<byte[]> marks) {
    @Override
    public String toString() {
      return "logged at " + pos + marks.stream().map(Slice::of).map(Mark::decode).toList();
    }
  }

  private final Database database;
  private final Gates gates;
  private final Connection connection;

  SimulatedSession(Database database, Gates gates, Connection connection) {
    this.gates = gates;
    this.database = database;
    this.connection = connection;
  }

  @Override
  public String identity() {
    return connection.call(() -> database.identity);
  }

  @Override
  public long boot() {
    return connection.call(() -> 1L + database.crashes);
  }

  @Override
  public Relayed relayed() {
    return connection.call(
        () -> new Relayed(Catalog.epochOf(database.catalogReach), database.confirmedByTail));
  }

  @Override
  public long noteCatalogReach(long reach) {
    return connection.call(() -> database.catalogReach = Math.max(database.catalogReach, reach));
  }

  @Override
  public long noteSeqBase(long base) {
    return connection.call(() -> database.seqBase = Math.max(database.seqBase, base));
  }

  @Override
  public void setUp() {
    connection.check();
  }

  @Override
  public boolean tellsPages(long relation) {
    return connection.call(() -> {
      if (database.pages.areTold) {
        database.pages.askedFor.add(relation);
      }
      return database.pages.areTold;
    });
  }

  /** The figures are often far off, as a real source's can be. */
  @Override
  public List<Listing> list() {
    return connection.call(() ->
        database.relations.stream()
            .sorted(Comparator.comparing(relation -> relation.name))
            .map(relation -> {
              long rows = relation.visible.size() * (relation.id % 3);
              rows +=
                  database.pages.areTold && !(relation.keyed && relation.indexed)
                      ? ROWS_FOR_PAGES
                      : 0;
              return new Listing(
                  relation.name,
                  relation.id,
                  rows * 6,
                  rows,
                  0,
                  false,
                  relation.parents,
                  relation.attachment);
            })
            .toList());
  }

  @Override
  public List<Description> capture(List<TableName> tables) {
    Function<TableColumns, Set<String>> denied =
        database.hasSecrets ? gates.denied() : _ -> Set.of();
    return connection.call(() -> {
      List<Description> descriptions = new ArrayList<>();
      for (TableName name : tables) {
        database
            .find(name)
            .ifPresent(relation -> {
              if (relation.usable && !relation.published) {
                logUnpublished(relation);
              }
              relation.published = relation.usable;
              Columns columns = Columns.of(relation);
              descriptions.add(columns.describe(denied.apply(columns.all())));
            });
      }
      return descriptions;
    });
  }

  @Override
  public List<TableColumns> columns(List<Long> relations) {
    return connection.call(() ->
        database.relations.stream()
            .filter(relation -> relations.contains(relation.id))
            .map(relation -> Columns.of(relation).all())
            .toList());
  }

  @Override
  public void editGates(List<Occasion.Edit> edits) {
    connection.call(() -> {
      database.edit(edits);
      return null;
    });
  }

  /** As in PostgreSQL, taking a table out of the log is itself logged. */
  @Override
  public boolean release(List<TableName> tables) {
    return connection.call(() -> {
      for (TableName name : tables) {
        database.find(name).filter(relation -> relation.published).ifPresent(this::unpublish);
      }
      return true;
    });
  }

  private void unpublish(Relation relation) {
    relation.published = false;
    logUnpublished(relation);
  }

  private void logUnpublished(Relation relation) {
    Description refused = new Description.Refused(relation.name, "it is not published");
    commit(List.of(listener -> listener.altered(relation.id, refused, false)));
  }

  @Override
  public Token token() {
    return connection.call(database::token);
  }

  @Override
  public long mark(List<byte[]> marks) {
    if (database.emitsInParts
        && database.world.stormy
        && Mark.decode(Slice.of(marks.getFirst())) instanceof Mark.High high
        && database.find(high.placement().table()).filter(table -> !table.keyed).isPresent()
        && database.world.chance(0.6)) {
      // No row here has so many copies that a reader would ask for a part.
      int copies = 1 + database.world.random.nextInt(2);
      long fromHash = high.chunk().fromHash();
      long toHash = fromHash + (high.chunk().toHash() - fromHash) / copies;
      log(List.of(high.part(fromHash, toHash, copies).encode()));
      database.world.sleep(database.world.random.nextInt(200));
    }
    return log(marks);
  }

  private long log(List<byte[]> marks) {
    List<Consumer<LogListener>> entries = new ArrayList<>();
    marks.forEach(mark -> entries.add(listener -> listener.mark(Slice.of(mark))));
    return connection.call(() -> {
      long quietPos = database.quietPos;
      long pos = commit(entries);
      if (marks.stream().allMatch(mark -> Mark.decode(Slice.of(mark)) instanceof Mark.Heartbeat)) {
        database.quietPos = quietPos;
      }
      marks.forEach(mark -> noteStop(Mark.decode(Slice.of(mark))));
      Mark first = Mark.decode(Slice.of(marks.getFirst()));
      connection.hasJustOpenedAWindow = first instanceof Mark.Low;
      if (first instanceof Mark.Unchanged) {
        database.world.count("scan found a table unchanged");
      }
      if (first instanceof Mark.Scanned scan && scan.byKey()) {
        database.world.count(scan.repair() ? "scan by key for a repair" : "scan by key");
      }
      if (first instanceof Mark.Stored(_, StoredScan scan)) {
        database.noteStored(scan);
      }
      for (byte[] mark : marks) {
        if (Mark.decode(Slice.of(mark)) instanceof Mark.Start start) {
          database.anyStarted = true;
          database.laneFunctions.started(start.capture(), pos);
        }
      }
      database.world.trace(new Logged(pos, marks));
      return pos;
    });
  }

  /** A secret's new name stops its table only once the coordinator has seen it. */
  private void noteStop(Mark mark) {
    if (database.secretsMoved
        && mark instanceof Mark.Refuse refuse
        && refuse.reason().contains("holds what was excluded")) {
      database.alteredMicros.put(refuse.placement().table(), database.micros());
    }
  }

  private long commit(List<Consumer<LogListener>> entries) {
    long txid = database.begin();
    database.running.remove(txid);
    return database.log(txid, entries);
  }

  @Override
  public Snapshot snapshot(Shape shape) {
    return connection.call(() -> {
      Relation relation = lock(shape);
      // As on a standby, some snapshots cannot be joined.
      long number = database.newId();
      String id = number % 3 == 0 ? Snapshot.UNSHARED : "snapshot " + number;
      Map<Long, Slice> rows = new TreeMap<>(relation.visible);
      return new SimulatedSnapshot(
          connection, id, database.token(), rows, relation.file, relation.keyed);
    });
  }

  @Override
  public void readWhole(List<Shape> shapes, Consumer<Slice> images, Consumer<Token> ends) {
    database.world.count("batch of tables");
    Session.super.readWhole(shapes, images, ends);
  }

  @Override
  public Optional<Snapshot> join(Shape shape, String shared) {
    SnapshotOracle.checkSharing(shape);
    return connection.call(() -> {
      for (Connection other : database.connections) {
        if (other.snapshot != null
            && !shared.equals(Snapshot.UNSHARED)
            && other.snapshot.id.equals(shared)) {
          lock(shape);
          return Optional.of(other.snapshot.joinOn(connection));
        }
      }
      return Optional.empty();
    });
  }

  private Relation lock(Shape shape) {
    Secrets.checkRead(shape);
    Relation relation =
        database
            .find(shape.name())
            .filter(found -> found.id == shape.relation() && found.layout() == shape.layout())
            .filter(found -> found.shape().key().equals(shape.key()))
            .filter(found ->
                found.secrets.stream().allMatch(one -> shape.omitted().contains(one.name())))
            .orElseThrow(() -> new ShapeChangedException(shape.name()));
    if (!relation.usable || !relation.published) {
      throw new TableException("its changes are not logged");
    }
    connection.reading = relation.id;
    return relation;
  }

  @Override
  public OptionalLong headroomBytes() {
    return OptionalLong.empty();
  }

  @Override
  public int yieldToWriters() {
    return connection.call(() -> 0);
  }

  @Override
  public void disconnect(String owner) {
    connection.call(() -> {
      List.copyOf(database.connections).stream()
          .filter(other -> other.owner.equals(owner))
          .forEach(Connection::kill);
      return null;
    });
  }

  @Override
  public Protection protection() {
    return this;
  }

  @Override
  public void close() {
    connection.kill();
  }
}
