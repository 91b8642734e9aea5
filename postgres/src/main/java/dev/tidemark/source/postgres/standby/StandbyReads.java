package dev.tidemark.source.postgres.standby;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.ShapeChangedException;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.TableException;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.read.Clearance;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One session's reads on standbys. It is connected to at most one of them at a time. */
public final class StandbyReads implements AutoCloseable {
  private final Standbys standbys;
  private final Database primary;
  private final Names names;
  private final String owner;
  private final SourceOptions options;
  private volatile @Nullable StandbyConnection connection;
  private volatile boolean closed;
  private @Nullable Standby connected;
  private String server = Source.PRIMARY;

  public StandbyReads(Standbys standbys, Database primary, String owner, SourceOptions options) {
    this.standbys = standbys;
    this.primary = primary;
    this.owner = owner;
    this.options = options;
    names = Names.of(options.pipeline());
  }

  /** Empty if the primary must serve the read. */
  public Optional<Snapshot> snapshot(Shape shape) {
    passOver();
    if (standbys.brokenReads().isPrimarysTurn(shape.relation())) {
      return Optional.empty();
    }
    Set<Standby> tried = new HashSet<>();
    for (Standby standby; (standby = standbys.choose(this, tried)) != null; tried.add(standby)) {
      try {
        Snapshot snapshot = begin(standby, shape);
        standby.worked();
        server = standby.url().address();
        return Optional.of(snapshot);
      } catch (ShapeChangedException | TableException e) {
        // These exceptions stop a table, and a standby may only be behind. So the primary is asked
        // instead.
        return Optional.empty();
      } catch (SourceException e) {
        disconnect();
        // If this throws too, the standby is not to blame.
        primary.execute("SELECT");
        standby.failed(String.valueOf(e.getMessage()));
      }
    }
    return Optional.empty();
  }

  /**
   * As {@link dev.tidemark.source.Session#readWhole}, but under one snapshot, as each costs two
   * commits and many round trips. Returns false if the primary must serve the read.
   */
  public boolean readWhole(List<Shape> shapes, Consumer<Slice> images, Consumer<Token> ends) {
    Optional<Snapshot> begun = shapes.stream().findFirst().flatMap(this::snapshot);
    if (begun.isEmpty()) {
      return false;
    }
    try (Snapshot snapshot = begun.get()) {
      requireNonNull(connection)
          .wholeTables()
          .readInSnapshot(shapes, images, () -> ends.accept(snapshot.token()));
    }
    return true;
  }

  /** Notes that the primary serves the next read. */
  public void passOver() {
    server = Source.PRIMARY;
  }

  /** As {@link dev.tidemark.source.Session#readsFrom}. */
  public String server() {
    return server;
  }

  /** Ends another node's connections to every standby, without waiting. */
  public void disconnect(String deadOwner) {
    standbys.disconnect(deadOwner, owner);
  }

  /** May be called from another thread. */
  @Override
  public void close() {
    closed = true;
    Optional.ofNullable(connection).ifPresent(StandbyConnection::close);
    standbys.leave(this);
  }

  private Snapshot begin(Standby standby, Shape shape) {
    StandbyConnection open = connect(standby);
    Clearance clearance = Clearance.ask(primary, names, shape);
    StandbyConnection.Begun begun =
        open.begin(shape, clearance, PrimaryStamp.write(primary, names));
    PrimaryStamp after = PrimaryStamp.write(primary, names);
    BrokenReads.Attempt attempt = standbys.brokenReads().begin(shape.relation());
    return begun.snapshot().onStandby(begun.token(), () -> prove(open, after, attempt));
  }

  /** A read that broke has closed its connection, so it fails here too. */
  private void prove(StandbyConnection open, PrimaryStamp after, BrokenReads.Attempt attempt) {
    try {
      open.await(after);
      attempt.end(true);
    } catch (SourceException e) {
      // A high mark is written only on the connection that wrote the low one.
      primary.close();
      attempt.end(false);
      throw new SourceException("a read on a standby did not count: " + e.getMessage(), e);
    }
  }

  private StandbyConnection connect(Standby standby) {
    StandbyConnection open = connection;
    if (open == null || !standby.equals(connected)) {
      disconnect();
      open = new StandbyConnection(standby.url(), names, owner, options);
      connection = open;
      connected = standby;
    }
    if (closed) {
      close();
    }
    return open;
  }

  private void disconnect() {
    Optional.ofNullable(connection).ifPresent(StandbyConnection::close);
    connection = null;
  }
}
