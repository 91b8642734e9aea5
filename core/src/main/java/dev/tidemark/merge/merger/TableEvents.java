package dev.tidemark.merge.merger;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.source.Description;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Words what happens to a shard's tables, for the operator's log. It has no bearing on the output.
 * The events are taken at each commit, and a replay records none, so each is logged once.
 */
final class TableEvents {
  private final ShardContext shard;
  private final List<TableEvent> events = new ArrayList<>();
  private boolean muted;

  TableEvents(ShardContext shard) {
    this.shard = shard;
  }

  void mute(boolean replaying) {
    muted = replaying;
  }

  List<TableEvent> take() {
    List<TableEvent> taken = List.copyOf(events);
    events.clear();
    return taken;
  }

  /** Something has befallen every table of the shard. */
  void interrupted(int tables, String cause, String effect) {
    if (tables > 0) {
      add(
          true,
          "%s; the tables of shard %d (%d) are %s".formatted(cause, shard.index, tables, effect));
    }
  }

  /** The lane has left the state {@code before} on account of {@code entry}. */
  void moved(LaneState lane, TableState before, boolean hadRows, @Nullable Entry entry) {
    String truncated = hadRows && !lane.isWritten() ? ", and its output is truncated" : "";
    String text =
        switch (lane.state()) {
          case PENDING ->
              entry instanceof Entry.Altered altered && altered.now() instanceof Description.Dropped
                  ? "was dropped" + truncated
                  : "will be read again" + truncated + ", as " + cause(entry);
          case COPYING -> "is being copied" + truncated + start(lane, entry);
          case REPAIRING ->
              Objects.requireNonNull(lane.copy()).restating()
                  ? "has its rows restated, as another table in its topic has deleted some of its keys"
                  : Objects.requireNonNull(lane.copy()).retracting()
                      ? "has its emitted rows deleted one by one"
                      : "is being repaired" + start(lane, entry);
          case LIVE ->
              "is live after its %s, with %d rows"
                  .formatted(
                      before == TableState.REPAIRING ? "repair" : "copy",
                      lane.emitter.save().digest().rows());
          case FAILED -> "has failed: " + Objects.requireNonNull(lane.failure()).reason();
          case RETIRED ->
              entry instanceof Entry.Marked(long _, Mark.Retire retire) && !retire.dropped()
                  ? "is no longer captured and its output stands, as " + whyItStands(lane)
                  : "is no longer captured, as it was dropped or renamed" + truncated;
        };
    add(lane.state() == TableState.FAILED, name(lane) + " " + text);
    if (KeptRows.caveat(lane) != null) {
      add(true, name(lane) + ": " + KeptRows.caveat(lane));
    }
  }

  void broken(LaneState lane) {
    String effect = lane.state() == TableState.RETIRED ? " gets a gap" : " is copied again";
    add(true, name(lane) + effect + ", as its topic does not end where it should");
  }

  void lostChunk(LaneState lane) {
    add(true, name(lane) + " has a chunk read again, as Kafka has lost it from staging");
  }

  void lostEarly(LaneState lane) {
    add(true, name(lane) + " gets a gap, as the topic of early changes has lost records");
  }

  /** A change of columns under which the emitted rows stay right. */
  void reshaped(LaneState lane) {
    add(false, name(lane) + " has a new schema, which needs no new copy");
  }

  private static String whyItStands(LaneState lane) {
    boolean keeps = lane.hasCapture() && lane.capture().settings().keepOnDrop();
    return (keeps ? "it was dropped or " : "") + "the configuration leaves it out";
  }

  private static String cause(@Nullable Entry entry) {
    if (entry instanceof Entry.Altered) {
      return "its schema changed";
    }
    if (entry instanceof Entry.Truncate) {
      return "it was truncated";
    }
    if (!(entry instanceof Entry.Marked(long _, Mark mark))) {
      return "a change did not fit its known schema";
    }
    return switch (mark) {
      case Mark.Resnapshot _, Mark.FreshCopy _ -> "tidemark resnapshot asked for that";
      case Mark.Heartbeat _, Mark.Stale _ -> "its schema changed unannounced";
      case Mark.OutputLost _ -> "its topic no longer holds what was emitted";
      case Mark.Created _ -> "a new table has taken its name";
      default -> "a chunk could not be used";
    };
  }

  private static String start(LaneState lane, @Nullable Entry entry) {
    return entry instanceof Entry.Marked(long _, Mark.Start start)
        ? " (about %d rows)%s"
            .formatted(
                start.estimatedRows(),
                lane.isJoining() ? "; its changes so far may have no events" : "")
        : "";
  }

  private String name(LaneState lane) {
    return lane.placement.table()
        + (lane.placement.lanes() == 1 ? "" : " (its part in shard " + shard.index + ")");
  }

  private void add(boolean warning, String text) {
    // A table's name must not be able to begin a line of its own.
    TableEvent event = new TableEvent(warning, text.replaceAll("\\p{Cc}", "?"));
    // One loss of journal can show twice: when it is read, and again in the next batch.
    if (!muted && (events.isEmpty() || !events.getLast().equals(event))) {
      events.add(event);
    }
  }
}
