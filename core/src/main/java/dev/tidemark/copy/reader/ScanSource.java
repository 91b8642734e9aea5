package dev.tidemark.copy.reader;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.copy.task.ScanState.Opened;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.source.Snapshot;
import dev.tidemark.source.SourceException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots under which one task reads its pieces of a scan.
 *
 * <p>Counts of keyless rows, and a repair's subtraction, are right only if all pieces see the same
 * commits, so the tasks share one snapshot to the end. For any other scan the merger takes changed
 * keys from the log, so a few chunks are read under each snapshot and vacuum is never held back.
 */
final class ScanSource implements AutoCloseable {
  private static final int CHUNKS_PER_SNAPSHOT = 16;

  private final JobContext context;
  private @Nullable Snapshot shared;

  ScanSource(JobContext context) {
    this.context = context;
  }

  /** For the task that has written the low mark of {@code read}. */
  Opened open(long read, long lowPos, boolean repair) {
    boolean keyed = !repair && !context.capture().shape().key().isEmpty();
    // Every later snapshot sees what the primary showed now. A standby's token may be ahead of it.
    Token first = keyed ? context.session().token() : null;
    Snapshot snapshot = begin();
    shared = snapshot;
    long extent = snapshot.extent();
    long file = keyed ? snapshot.file() : 0;
    if (first == null || file == 0) {
      return new Opened(read, lowPos, snapshot.token(), extent, 0, 0);
    }
    close();
    secure();
    return new Opened(read, lowPos, first, extent, file, context.session().server());
  }

  /** Returns false if none of the snapshots with these ids can serve the scan any more. */
  boolean join(Opened opened, List<String> ids) {
    if (opened.byKey()) {
      if (context.session().server() != opened.server()) {
        // Earlier pieces may hold commits that the new primary never had, and that no log shows.
        return false;
      }
      // A replica then serves no snapshot that is older than the scan's first.
      secure();
      try (Snapshot snapshot = begin()) {
        return snapshot.file() == opened.file();
      }
    }
    shared =
        ids.stream()
            .flatMap(id -> context.session().join(context.capture().shape(), id).stream())
            .limit(1)
            .findFirst()
            .orElse(null);
    // A source that has restarted may use the same id for another snapshot.
    return shared != null && shared.token().equals(opened.token());
  }

  /** The id by which others can join this task's snapshot. */
  String share() {
    return shared == null ? Snapshot.UNSHARED : shared.share();
  }

  void read(Opened opened, int piece, int pieces, Consumer<Slice> images) {
    if (!opened.byKey()) {
      requireNonNull(shared).readPiece(opened.extent(), piece, pieces, images);
      return;
    }
    long tableBytes = context.leftBytes();
    long snapshotBytes = CHUNKS_PER_SNAPSHOT * context.limits().chunkBytes();
    int parts = Math.clamp(tableBytes / pieces / snapshotBytes, 1, Integer.MAX_VALUE / pieces);
    for (int part = 0; part < parts; part++) {
      int number = piece * parts + part;
      withOwnSnapshot(
          opened, snapshot -> snapshot.readPiece(opened.extent(), number, pieces * parts, images));
    }
    secure();
  }

  @Override
  public void close() {
    Snapshot open = shared;
    shared = null;
    Optional.ofNullable(open).ifPresent(Snapshot::close);
  }

  private void withOwnSnapshot(Opened opened, Consumer<Snapshot> work) {
    try (Snapshot snapshot = begin()) {
      if (snapshot.file() != opened.file()) {
        throw new SourceException("the table was rewritten during its scan");
      }
      work.accept(snapshot);
    }
  }

  /** A mark on the same connection proves that no crash can undo a commit that it has seen. */
  private void secure() {
    context.mark(new Mark.Heartbeat(context.session().token(), 0));
  }

  private Snapshot begin() {
    return context.session().snapshot(context.capture().shape());
  }
}
