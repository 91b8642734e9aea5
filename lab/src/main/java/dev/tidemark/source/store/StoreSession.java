package dev.tidemark.source.store;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.Protection;
import dev.tidemark.source.Session;
import dev.tidemark.source.ShapeChangedException;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.gate.Occasion;
import dev.tidemark.source.gate.TableColumns;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.client.StoreSnapshot;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.protocol.TableDefinition;
import dev.tidemark.store.protocol.Transaction;
import dev.tidemark.store.protocol.Visibility;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;

/** A connection to the primary, which takes the marks, and perhaps one to a replica, for reads. */
final class StoreSession implements Session {
  /** The address in the shared id of a snapshot on the primary. */
  private static final String PRIMARY = "";

  private final StoreClient client;
  private final Replicas replicas;
  private final SourceOptions options;
  private String readAddress = PRIMARY;

  StoreSession(StoreClient client, Replicas replicas, SourceOptions options) {
    this.client = client;
    this.replicas = replicas;
    this.options = options;
  }

  static Token token(Visibility visibility) {
    return new Token(visibility.end(), visibility.running());
  }

  @Override
  public Token token() {
    return token(Calls.get(() -> client.look(0)).visibility());
  }

  @Override
  public String identity() {
    return client.identity();
  }

  @Override
  public long boot() {
    return Calls.get(() -> boot(client));
  }

  static long boot(StoreClient client) {
    return UUID.fromString(client.look(0).run()).getLeastSignificantBits();
  }

  @Override
  public void setUp() {
    Calls.run(() -> client.createCursor(options.pipeline()));
  }

  @Override
  public List<Listing> list() {
    return Calls.get(client::list).stream()
        .map(table ->
            new Listing(
                new TableName(table.schema(), table.name()),
                table.relation(),
                table.bytes(),
                table.rows(),
                table.writes()))
        .sorted(Comparator.comparing(Listing::name))
        .toList();
  }

  /** The store logs every table, so this only describes. */
  @Override
  public List<Description> capture(List<TableName> tables) {

    Map<TableName, Long> relations = new HashMap<>();
    list().forEach(table -> relations.put(table.name(), table.relation()));
    List<Long> wanted = tables.stream().map(name -> relations.getOrDefault(name, 0L)).toList();
    return shapes(wanted).stream()
        .filter(shape -> relations.containsKey(shape.name()))
        .<Description>map(Description.Usable::new)
        .toList();
  }

  @Override
  public List<TableColumns> columns(List<Long> relations) {
    return Calls.get(() -> client.describe(relations)).stream().map(Projection::columns).toList();
  }

  @Override
  public List<Shape> shapes(List<Long> relations) {
    Function<TableColumns, Set<String>> denied = options.gates().denied();
    return Calls.get(() -> client.describe(relations)).stream()
        .map(table -> new Projection(table, denied.apply(Projection.columns(table))).shape())
        .toList();
  }

  /** If DDL comes between the description and the commit, rows no longer fit the gate. */
  @Override
  public void editGates(List<Occasion.Edit> edits) {
    Map<Long, Occasion.Edit> byRelation = new HashMap<>();
    edits.forEach(edit -> byRelation.put(edit.relation(), edit));
    Transaction transaction = new Transaction();
    for (TableDefinition table :
        Calls.get(() -> client.describe(List.copyOf(byRelation.keySet())))) {
      LoggedEdit logged = new LoggedEdit(requireNonNull(byRelation.get(table.relation())), table);
      transaction.message(LoggedEdit.channel(options.pipeline()), logged.encode());
    }
    var _ = Calls.get(() -> client.commit(transaction));
  }

  @Override
  public boolean release(List<TableName> tables) {
    return true;
  }

  @Override
  public long mark(List<byte[]> marks) {
    Transaction transaction = new Transaction();
    marks.forEach(mark -> transaction.message(options.pipeline(), Slice.of(mark)));
    return Calls.get(() -> client.commit(transaction)).pos();
  }

  @Override
  public Snapshot snapshot(Shape shape) {
    long relation = shape.relation();
    return begin(
            shape,
            () ->
                replicas
                    .snapshot(relation, () -> client.look(relation))
                    .orElseGet(() -> new Replicas.Placed(PRIMARY, client.snapshot(relation, null))))
        .orElseThrow();
  }

  @Override
  public Optional<Snapshot> join(Shape shape, String shared) {
    int slash = shared.indexOf('/');
    String address = shared.substring(0, Math.max(0, slash));
    String id = shared.substring(slash + 1);
    return begin(
        shape,
        () ->
            new Replicas.Placed(
                address,
                address.equals(PRIMARY)
                    ? client.join(shape.relation(), id)
                    : replicas.join(address, shape.relation(), id)));
  }

  @Override
  public String readsFrom() {
    return readAddress.equals(PRIMARY) ? Source.PRIMARY : readAddress;
  }

  @Override
  public Protection protection() {
    return new StoreProtection(client, options);
  }

  @Override
  public void close() {
    client.close();
    replicas.close();
  }

  private Optional<Snapshot> begin(Shape shape, Supplier<Replicas.Placed> open) {

    Replicas.Placed placed;
    try {
      placed = open.get();
    } catch (StoreException e) {
      return switch (e.reason()) {
        case EXPIRED -> Optional.empty();
        case NO_SUCH_TABLE -> throw new ShapeChangedException(shape.name());
        default -> throw new SourceException(String.valueOf(e.getMessage()), e);
      };
    }
    readAddress = placed.address();
    StoreSnapshot snapshot = placed.snapshot();
    Projection projection = new Projection(snapshot.table(), Set.copyOf(shape.omitted()));
    Shape now = projection.shape();
    if (!now.name().equals(shape.name())
        || !now.hasIdsOf(shape)
        || now.layout() != shape.layout()) {
      Calls.run(snapshot::close);
      throw new ShapeChangedException(shape.name());
    }
    return Optional.of(
        new StoreRead(snapshot, projection, placed.address() + "/" + snapshot.shared()));
  }
}
