package dev.tidemark.store.client;

import dev.tidemark.store.protocol.Commit;
import dev.tidemark.store.protocol.Operation;
import dev.tidemark.store.protocol.Reply;
import dev.tidemark.store.protocol.Request;
import dev.tidemark.store.protocol.TableDefinition;
import dev.tidemark.store.protocol.TableSpec;
import dev.tidemark.store.protocol.Transaction;
import dev.tidemark.store.protocol.Wire;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One connection to the store, for one thread. Any call may throw {@link StoreException}. */
public final class StoreClient implements AutoCloseable {
  private final Connection connection;

  /** {@code owner} names the client, for {@link #disconnect}. */
  public StoreClient(StoreUrl url, String owner) {
    this(new Connection(url, owner));
  }

  private StoreClient(Connection connection) {
    this.connection = connection;
  }

  /** Gives up on a frozen server within seconds, as another can take its reads. */
  public static StoreClient toReplica(StoreUrl url, String owner) {
    return new StoreClient(new Connection(url, owner, true));
  }

  public static StoreClient connect(String url, String owner) {
    return new StoreClient(StoreUrl.parse(url), owner);
  }

  /** Stays the same as long as the store keeps its data folder. */
  public String identity() {
    return connection.identity();
  }

  /** Creates the tables in one transaction and returns them in the same order. */
  public List<TableDefinition> create(List<TableSpec> specs) {
    Transaction transaction = new Transaction();
    specs.forEach(spec -> transaction.define(new Operation.Create(spec)));
    commit(transaction);
    Map<List<String>, Long> relations = new HashMap<>();
    list().forEach(table -> relations.put(List.of(table.schema(), table.name()), table.relation()));
    return describe(
        specs.stream()
            .map(spec -> relations.getOrDefault(List.of(spec.schema(), spec.name()), 0L))
            .toList());
  }

  /** Every table, with exact figures. */
  public List<Reply.Listing> list() {
    return connection.call(new Request.ListTables(), Reply.Listings.class).tables();
  }

  /** The current definitions, in the same order. A table that does not exist is left out. */
  public List<TableDefinition> describe(List<Long> relations) {
    return connection.call(new Request.Describe(relations), Reply.Definitions.class).tables();
  }

  /** Returns once the transaction is durable and visible. */
  public Commit commit(Transaction transaction) {
    connection.send(Wire.Kind.COMMIT, transaction.bytes());
    return Commit.decode(connection.receive().body());
  }

  /** Runs the transaction and leaves it open, with its id and its locks. */
  public OpenTransaction begin(Transaction transaction) {
    connection.send(Wire.Kind.BEGIN, transaction.bytes());
    return new OpenTransaction(connection, Commit.decode(connection.receive().body()));
  }

  /** Gives the connection over to commits that do not wait for each other, until that is closed. */
  public CommitPipeline pipeline(int maxInFlight) {
    return new CommitPipeline(connection, maxInFlight);
  }

  /**
   * What a read would see now. Given a relation other than zero, it first waits for any truncate or
   * change of definition that is under way on that table.
   */
  public Reply.Sight look(long relation) {
    return connection.call(new Request.Look(relation), Reply.Sight.class);
  }

  /** Begins a read of every table at one moment. */
  public StoreSnapshot snapshot() {
    return snapshot(0, null);
  }

  /**
   * Begins a read, after waiting as {@link #look} does. A replica needs {@code atLeast}, from the
   * primary's {@code look}.
   */
  public StoreSnapshot snapshot(long relation, Reply.@Nullable Sight atLeast) {
    return new StoreSnapshot(connection, new Request.OpenSnapshot(relation, atLeast));
  }

  /** Begins a read that sees what another one on the same server sees. */
  public StoreSnapshot join(long relation, String shared) {
    return new StoreSnapshot(connection, new Request.JoinSnapshot(relation, shared));
  }

  public Reply.Status status() {
    return connection.call(new Request.Status(), Reply.Status.class);
  }

  /** Reads the commits above a position, which must lie between two transactions. */
  public LogReader log(long afterPos) {
    return new LogReader(connection, afterPos);
  }

  /** Makes a named cursor at the log's end, unless it exists. A cursor holds no log back. */
  public void createCursor(String name) {
    connection.call(new Request.OpenCursor(name, false), Reply.Position.class);
  }

  /**
   * Takes a cursor, ending the connection that had it, and returns its position. One that is
   * missing or has expired starts at the log's end.
   */
  public long takeCursor(String name) {
    return resumeCursor(name).pos();
  }

  /** As {@link #takeCursor}, and also tells what its earlier holders confirmed. */
  public Reply.Position resumeCursor(String name) {
    return connection.call(new Request.OpenCursor(name, true), Reply.Position.class);
  }

  /** Moves on the cursor that this connection took. A crash of the store may move it back. */
  public void confirm(long pos) {
    connection.call(new Request.Confirm(pos), Reply.Done.class);
  }

  public void dropCursor(String name) {
    connection.call(new Request.DropCursor(name), Reply.Done.class);
  }

  /** Expires the whole log now, as its limits would in time. */
  public void expireLog() {
    connection.call(new Request.ExpireLog(), Reply.Done.class);
  }

  /** Ends the other connections that this owner has to this server. */
  public void disconnect(String owner) {
    connection.call(new Request.Disconnect(owner), Reply.Done.class);
  }

  /** May be called from another thread, to abort a call. */
  @Override
  public void close() {
    connection.close();
  }
}
