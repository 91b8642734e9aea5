package dev.tidemark.source.postgres.standby;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Token;
import dev.tidemark.source.Snapshot;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A read on a standby. It is good only if it can be closed. */
final class StandbySnapshot implements Snapshot {
  private final Snapshot snapshot;
  private final Token token;
  private final Runnable prove;
  private boolean closed;

  /** {@code prove} throws unless the standby was following the primary when the read began. */
  StandbySnapshot(Snapshot snapshot, Token token, Runnable prove) {
    this.snapshot = snapshot;
    this.token = token;
    this.prove = prove;
  }

  @Override
  public Token token() {
    return token;
  }

  @Override
  public List<List<String>> sample(List<Integer> columns, int parts) {
    return snapshot.sample(columns, parts);
  }

  @Override
  public Optional<List<String>> boundAfter(List<Integer> columns, Range range, long rows) {
    return snapshot.boundAfter(columns, range, rows);
  }

  @Override
  public void read(List<Integer> columns, Range range, Consumer<Slice> images) {
    snapshot.read(columns, range, images);
  }

  @Override
  public String share() {
    return UNSHARED;
  }

  @Override
  public void readPiece(long extent, int piece, int pieces, Consumer<Slice> images) {
    snapshot.readPiece(extent, piece, pieces, images);
  }

  @Override
  public long extent() {
    return snapshot.extent();
  }

  @Override
  public long file() {
    return snapshot.file();
  }

  @Override
  public boolean isScattered(List<Integer> columns, List<String> bound) {
    return snapshot.isScattered(columns, bound);
  }

  /** The proof waits for replay, and replay may be waiting for the snapshot, so that ends first. */
  @Override
  public void close() {
    if (!closed) {
      closed = true;
      snapshot.close();
      prove.run();
    }
  }
}
