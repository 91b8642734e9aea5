package dev.tidemark.merge.merger;

import dev.tidemark.merge.window.SpillManager;
import dev.tidemark.output.Change;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import dev.tidemark.output.WaitingChanges;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds a topic's latest record back until it is known whether that is the last at its position.
 */
final class HeldRecord {
  /** Where a change goes once it is released. */
  interface Target {
    void write(Lane lane, Change change, RecordFlags ending);
  }

  private record HeldChange(Target target, Lane lane, Change change)
      implements Consumer<RecordFlags> {
    @Override
    public void accept(RecordFlags ending) {
      target.write(lane, change, ending);
    }
  }

  private record ParkedChange(Target target, Lane lane, WaitingChanges change)
      implements Consumer<RecordFlags> {
    @Override
    public void accept(RecordFlags ending) {
      target.write(lane, change.take().getFirst(), ending);
    }
  }

  private final Target target;
  private @Nullable Consumer<RecordFlags> held;

  HeldRecord(Target target) {
    this.target = target;
  }

  void hold(Lane lane, Change change) {
    hold(new HeldChange(target, lane, change));
  }

  void hold(Consumer<RecordFlags> record) {
    release(RecordFlags.MORE);
    held = record;
  }

  /** A transaction can leave a change in each of thousands of lanes, so those count as waiting. */
  void park(SpillManager spills) {
    if (held instanceof HeldChange(Target _, Lane lane, Change change)
        && change.alteration() == null) {
      WaitingChanges waiting = new WaitingChanges();
      waiting.add(change);
      held = new ParkedChange(target, lane, waiting);
    }
    if (held instanceof ParkedChange parked) {
      spills.count(parked.change());
    }
  }

  void drop() {
    held = null;
  }

  /** Returns whether it held one. */
  boolean release(RecordFlags ending) {
    if (held == null) {
      return false;
    }

    held.accept(ending);
    held = null;
    return true;
  }
}
