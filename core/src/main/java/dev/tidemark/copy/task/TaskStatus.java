package dev.tidemark.copy.task;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tidemark.model.chunk.Chunk;
import dev.tidemark.model.chunk.Range;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.ScanLayout;
import dev.tidemark.model.table.TableName;
import org.jspecify.annotations.Nullable;

/**
 * Where a task stands. It holds all that a new planner needs to adopt the task.
 *
 * @param read the window that the task uses; zero if there is none yet
 * @param chunk what the task will cover; a read narrows it once it has found its upper bound
 * @param piece the piece that it adds to a stored scan, or else {@link #NO_PIECE}
 * @param beats rises while the task gets on, or waits by design
 * @param pos what writing the task's last mark returned, or zero
 * @param rows read from the source so far, as are {@code bytes}
 */
public record TaskStatus(
    long id,
    TableName table,
    long generation,
    Kind kind,
    Phase phase,
    long read,
    @JsonProperty("claim") Chunk chunk,
    int piece,
    long beats,
    long pos,
    long rows,
    long bytes,
    @Nullable ScanState scan) {
  public static final int NO_PIECE = -1;

  /** The kinds of {@link Work}. Announcing a stored scan counts as its last piece. */
  public enum Kind {
    SURVEY,
    READ,
    SCAN,
    PIECE,
    FOLD,
    GIVE_UP
  }

  /** A task passes through these in order, and ends in one of the last two. */
  public enum Phase {
    QUEUED,
    RUNNING,
    FINISHED,
    FAILED;

    public boolean ended() {
      return this == FINISHED || this == FAILED;
    }
  }

  public static TaskStatus queued(Task task) {
    Chunk all = Chunk.of(Range.ALL);
    return switch (task.work()) {
      case Work.Survey _ -> queued(task, Kind.SURVEY, 0, all);
      case Work.Read read -> queued(task, Kind.READ, 0, Chunk.of(read.chunks().getFirst().range()));
      case Work.Scan _ -> queued(task, Kind.SCAN, 0, all);
      case Work.Piece piece -> queued(task, Kind.PIECE, piece.scan().read(), all);
      case Work.Announce announce -> queued(task, Kind.PIECE, announce.read(), all);
      case Work.Fold(Mark.Scanned scan, int stretch, _) ->
          queued(task, Kind.FOLD, 0, ScanLayout.stretch(stretch, scan.stretches()));
      case Work.GiveUp(long read) -> queued(task, Kind.GIVE_UP, read, all);
    };
  }

  private static TaskStatus queued(Task task, Kind kind, long read, Chunk chunk) {
    TableName table = task.capture().name();
    int piece = task.work() instanceof Work.Piece work ? work.number() : NO_PIECE;
    return new TaskStatus(
        task.id(),
        table,
        task.generation(),
        kind,
        Phase.QUEUED,
        read,
        chunk,
        piece,
        0,
        0,
        0,
        0,
        null);
  }
}
