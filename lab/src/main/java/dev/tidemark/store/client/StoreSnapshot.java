package dev.tidemark.store.client;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.Slice;
import dev.tidemark.store.protocol.Fields;
import dev.tidemark.store.protocol.Reply;
import dev.tidemark.store.protocol.Request;
import dev.tidemark.store.protocol.TableDefinition;
import dev.tidemark.store.protocol.Visibility;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A read that sees exactly the commits in its {@link #visibility} and blocks no writer. Images are
 * given once per copy, and are valid only during the call that receives them.
 */
public final class StoreSnapshot implements AutoCloseable {
  private final Connection connection;
  private final Reply.Opened opened;

  StoreSnapshot(Connection connection, Request request) {
    this.connection = connection;
    opened = connection.call(request, Reply.Opened.class);
  }

  public Visibility visibility() {
    return opened.visibility();
  }

  /** The id with which other connections can join this snapshot while it is open. */
  public String shared() {
    return opened.shared();
  }

  /** The table that the snapshot was opened for, as the snapshot sees it. */
  public TableDefinition table() {
    return requireNonNull(opened.table(), "the snapshot was opened for no table");
  }

  /** Roughly how many rows that table has. */
  public long rows() {
    return opened.rows();
  }

  public void readAll(long relation, Consumer<Slice> images) {
    read(new Request.Read(relation, List.of(), List.of(), List.of()), images);
  }

  /** Uses an index that begins with the range's columns, or else scans the table. */
  public void read(Request.Read range, Consumer<Slice> images) {
    stream(range, images);
  }

  /** Over snapshots that see the same, the pieces hold each row once. */
  public void readPiece(long relation, int piece, int pieces, Consumer<Slice> images) {
    stream(new Request.ReadPiece(relation, piece, pieces), images);
  }

  /** Up to {@code parts} rising bounds that cut an index evenly. The last is its highest value. */
  public List<List<String>> sample(long relation, List<Integer> columns, int parts) {
    return connection
        .call(new Request.Sample(relation, columns, parts), Reply.Bounds.class)
        .bounds();
  }

  /** A value above the range's lowest with about {@code rows} rows below it, if there is one. */
  public Optional<List<String>> boundAfter(Request.Read range, long rows) {
    Request request = new Request.BoundAfter(range, rows);
    return connection.call(request, Reply.Bounds.class).bounds().stream().findFirst();
  }

  @Override
  public void close() {
    if (!connection.isClosed()) {
      connection.call(new Request.CloseSnapshot(), Reply.Done.class);
    }
  }

  private void stream(Request request, Consumer<Slice> images) {
    connection.stream(
        request,
        frame -> {
          ByteReader in = new ByteReader(frame);
          while (in.hasMore()) {
            long copies = in.readVarLong();
            Slice image = Fields.required(in);
            for (; copies > 0; copies--) {
              images.accept(image);
            }
          }
        });
  }
}
