package dev.tidemark.merge.merger;

import static java.util.Objects.requireNonNull;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Shape;
import java.util.ArrayList;
import java.util.List;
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

  void gap(int tables, long from, long to) {
    if (tables > 0) {
      add(
          true,
          "the source's log lacks the changes from %d to %d, which will have no events; the tables of shard %d (%d) are repaired"
              .formatted(from, to, shard.index, tables));
    }
  }

  /** On account of {@code entry}, the lane has left a state in which it had these rows. */
  void moved(LaneState lane, Work before, Rows rows, boolean retracted, @Nullable Entry entry) {
    boolean emptied = rows != Rows.NONE && lane.output.rows() == Rows.NONE;
    String truncated =
        emptied && lane.output.isStarted() && lane.output.freshSeq() == 0
            ? ", and its output is truncated"
            : "";
    String text =
        switch (lane.work()) {
          case Work.Pending _ when retracted && emptied -> "has had its emitted rows deleted";
          case Work.Pending _ when lane.events().left(Events.Departure.DROPPED) -> "was dropped";
          case Work.Pending _ when lane.events().left(Events.Departure.RENAMED) -> "was renamed";
          case Work.Pending _
              when entry instanceof Entry.Row row
                  && lane.follows(row.relation())
                  && lane.mayHaveLeft(row.relation()) ->
              "will be read again, as it changed before the upgrade had found it still attached";
          case Work.Pending _ when before instanceof Work.Streaming ->
              "will be started again, as " + cause(entry);
          case Work.Pending _ -> "will be read again, as " + cause(entry);
          case Work.Copying _ when lane.retraction() != null ->
              "has its emitted rows deleted one by one";
          case Work.Copying _ when requireNonNull(lane.copy()).repair() ->
              "is being repaired" + start(lane, entry);
          case Work.Copying _ -> "is being copied" + truncated + start(lane, entry);
          case Work.Live _ ->
              "is live after its %s, with %d rows"
                  .formatted(
                      before.state() == TableState.REPAIRING ? "repair" : "copy",
                      lane.output.emitter.save().digest().rows());
          case Work.Streaming _ ->
              "is streaming to its events topic"
                  + (lane.events() instanceof Events.Joining
                      ? "; its changes so far may have no events"
                      : "");
          case Work.Failed failed -> "has failed: " + failed.reason();
          case Work.Retired _
              when entry instanceof Entry.Marked(long _, Mark.Retire retire)
                  && !retire.cause().takesRows()
                  && lane.output.isStarted()
                  && lane.output.rows() == Rows.NONE ->
              "is no longer captured, and its rows are deleted downstream";
          case Work.Retired _
              when lane.output.isLeft() && lane.output.ignoresDrops() && lane.output.hasGone() ->
              "is no longer captured, and its rows stay downstream under on_drop = \"ignore\"";
          case Work.Retired _ ->
              entry instanceof Entry.Marked(long _, Mark.Retire retire)
                      && !retire.cause().takesRows()
                  ? "is no longer captured and its output stands, as " + whyItStands(retire)
                  : "is no longer captured, as it was dropped or renamed" + truncated;
        };
    add(lane.work() instanceof Work.Failed, name(lane) + " " + text);
    if (lane.work() instanceof Work.Retired(boolean incomplete, _) && incomplete) {
      add(true, name(lane) + ": " + LaneReporter.error(lane));
    }
  }

  void lostChunk(LaneState lane) {
    add(true, name(lane) + " has a chunk read again, as Kafka has lost it from staging");
  }

  void lostEarly(LaneState lane) {
    add(true, name(lane) + " gets a gap, as the topic of early changes has lost records");
  }

  void lostEvents(LaneState lane) {
    add(true, name(lane) + " gets a gap, as its events topic has lost records");
  }

  /** A change of columns under which the emitted rows stay right. */
  void reshaped(LaneState lane, Shape before) {
    if (!before.columns().equals(lane.table().capture().shape().columns())) {
      add(false, name(lane) + " has a new schema, which needs no new copy");
    }
  }

  private static String whyItStands(Mark.Retire retire) {
    return retire.listedAfter() == null ? "the configuration leaves it out" : "it was dropped";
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
      case Mark.Unsent _ -> "the source could not send a transaction's rows";
      case Mark.Undecoded _ -> "the source could not decode a transaction";
      case Mark.Rewritten _ -> "it was rewritten during its copy";
      case Mark.OutputLost _ -> "its topic no longer holds what was emitted";
      case Mark.Created _ -> "a new table has taken its name";
      case Mark.Retire _ -> "it may get the keys of a partition that is gone";
      default -> "a chunk could not be used";
    };
  }

  private static String start(LaneState lane, @Nullable Entry entry) {
    return entry instanceof Entry.Marked(long _, Mark.Start start)
        ? " (about %d rows)%s"
            .formatted(
                start.estimatedRows(),
                lane.events() instanceof Events.Joining
                    ? "; its changes so far may have no events"
                    : "")
        : "";
  }

  private String name(LaneState lane) {
    return lane.placement.table()
        + (lane.placement.lanes() == 1 ? "" : " (its part in shard " + shard.index + ")");
  }

  private void add(boolean warning, String text) {
    // A table's name must not be able to begin a line of its own.
    TableEvent event = new TableEvent(warning, text.replaceAll("\\p{Cc}", "?"));
    if (!muted) {
      events.add(event);
    }
  }
}
