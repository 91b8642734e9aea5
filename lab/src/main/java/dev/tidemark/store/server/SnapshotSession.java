package dev.tidemark.store.server;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.store.protocol.Reply;
import dev.tidemark.store.protocol.Request;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.protocol.Wire;
import dev.tidemark.store.rows.IndexRange;
import dev.tidemark.store.rows.PinnedView;
import dev.tidemark.store.rows.Table;
import dev.tidemark.store.rows.Tables;
import dev.tidemark.store.rows.View;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection's snapshot. Rows go out in frames of this form:
 *
 * <pre>
 * (varint(copies) | sized image)*
 * </pre>
 */
final class SnapshotSession implements AutoCloseable {
  private static final int FRAME_BYTES = 128 << 10;
  private static final Reply.Done DONE = new Reply.Done(true);

  private final Role role;
  private final ReplyQueue answers;
  private final ConcurrentMap<String, PinnedView> shared;
  private @Nullable PinnedView open;
  private String id = "";

  /** {@code shared} holds every open snapshot of the server. */
  SnapshotSession(Role role, ReplyQueue answers, ConcurrentMap<String, PinnedView> shared) {
    this.role = role;
    this.answers = answers;
    this.shared = shared;
  }

  void handle(Request.ForSnapshot request) throws InterruptedException {
    switch (request) {
      case Request.OpenSnapshot snapshot ->
          begin(role.open(snapshot.relation(), snapshot.atLeast()), snapshot.relation());
      case Request.JoinSnapshot(long relation, String other) -> {
        PinnedView joined = shared.computeIfPresent(other, (_, pinnedView) -> pinnedView.retain());
        if (joined == null) {
          throw new StoreException(StoreException.Reason.EXPIRED, "the snapshot has been closed");
        }
        begin(joined, relation);
      }
      case Request.CloseSnapshot() -> {
        close();
        answers.json(DONE);
      }
      case Request.Read read -> stream(rows -> range(read).read(read.from(), read.to(), rows));
      case Request.ReadPiece(long relation, int piece, int pieces) ->
          stream(rows -> range(relation, List.of()).readPiece(piece, pieces, rows));
      case Request.Sample(long relation, List<Integer> columns, int parts) ->
          answers.json(new Reply.Bounds(range(relation, columns).sample(parts)));
      case Request.BoundAfter(Request.Read read, long rows) ->
          answers.json(
              new Reply.Bounds(
                  range(read).boundAfter(read.from(), read.to(), rows).stream().toList()));
    }
  }

  @Override
  public void close() {
    if (open != null) {
      shared.remove(id);
      open.close();
      open = null;
    }
  }

  private void begin(PinnedView pinnedView, long relation) {
    close();
    Table table = pinnedView.view().tables().find(relation).orElse(null);
    if (table == null && relation != 0) {
      pinnedView.close();
      throw Tables.noSuchTable(relation);
    }
    open = pinnedView;
    id = UUID.randomUUID().toString();
    shared.put(id, pinnedView);
    answers.json(
        new Reply.Opened(
            pinnedView.visibility(),
            id,
            table == null ? null : table.definition(),
            table == null ? 0 : table.statistics().figures().rows()));
  }

  private IndexRange range(Request.Read read) {
    return range(read.relation(), read.columns());
  }

  private IndexRange range(long relation, List<Integer> columns) {
    if (open == null) {
      throw StoreException.invalid("this connection has no open snapshot");
    }
    return new IndexRange(open.view(), relation, columns);
  }

  private void stream(Consumer<View.RowVisitor> scan) {
    ByteWriter out = new ByteWriter(1 << 12);
    scan.accept((copies, image) -> {
      out.writeVarLong(copies);
      out.writeSized(image);
      if (out.length() >= FRAME_BYTES) {
        answers.send(Wire.Kind.DATA, out.slice());
        out.setLength(0);
      }
      return true;
    });
    answers.send(Wire.Kind.DATA, out.slice());
    answers.json(DONE);
  }
}
