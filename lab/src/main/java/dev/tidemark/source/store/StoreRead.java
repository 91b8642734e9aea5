package dev.tidemark.source.store;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Token;
import dev.tidemark.source.Snapshot;
import dev.tidemark.store.client.StoreSnapshot;
import dev.tidemark.store.protocol.Request;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A snapshot of one table, without its excluded columns. */
final class StoreRead implements Snapshot {
  private final StoreSnapshot snapshot;
  private final Projection projection;
  private final String shared;
  private final long relation;

  StoreRead(StoreSnapshot snapshot, Projection projection, String shared) {
    this.snapshot = snapshot;
    this.projection = projection;
    this.shared = shared;
    relation = snapshot.table().relation();
  }

  @Override
  public Token token() {
    return StoreSession.token(snapshot.visibility());
  }

  @Override
  public List<List<String>> sample(List<Integer> columns, int parts) {
    return Calls.get(() -> snapshot.sample(relation, projection.storeColumns(columns), parts));
  }

  @Override
  public Optional<List<String>> boundAfter(List<Integer> columns, Range range, long rows) {
    return Calls.get(() -> snapshot.boundAfter(request(columns, range), rows));
  }

  @Override
  public void read(List<Integer> columns, Range range, Consumer<Slice> images) {
    Calls.run(() -> snapshot.read(request(columns, range), projected(images)));
  }

  @Override
  public String share() {
    return shared;
  }

  /** The store cuts pieces from the snapshot itself, so it needs no extent. */
  @Override
  public void readPiece(long extent, int piece, int pieces, Consumer<Slice> images) {
    Calls.run(() -> snapshot.readPiece(relation, piece, pieces, projected(images)));
  }

  /** In rows. */
  @Override
  public long extent() {
    return snapshot.rows();
  }

  @Override
  public void close() {
    Calls.run(snapshot::close);
  }

  private Request.Read request(List<Integer> columns, Range range) {
    return new Request.Read(relation, projection.storeColumns(columns), range.from(), range.to());
  }

  private Consumer<Slice> projected(Consumer<Slice> images) {
    return image -> images.accept(projection.apply(image));
  }
}
