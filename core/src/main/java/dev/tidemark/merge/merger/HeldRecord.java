package dev.tidemark.merge.merger;

import dev.tidemark.bytes.Slice;
import dev.tidemark.merge.window.SpillManager;
import dev.tidemark.output.Change;
import dev.tidemark.output.Lane;
import dev.tidemark.output.RecordFlags;
import java.util.function.Consumer;
import java.util.function.Supplier;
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

  /**
   * A held change is a view of its batch. A transaction can leave one in each of thousands of
   * lanes, each of another batch, so small ones are copied and large ones go to disk.
   */
  void park(SpillManager spills) {
    if (held instanceof HeldChange(Target _, Lane lane, Change change)) {
      Change bare = change.withImages(null, null).withOtherHalf(null);
      Supplier<@Nullable Slice> before = spills.park(change.before());
      Supplier<@Nullable Slice> after = spills.park(change.after());
      Supplier<@Nullable Slice> other = spills.park(change.otherHalf());
      held =
          ending ->
              target.write(
                  lane,
                  bare.withImages(before.get(), after.get()).withOtherHalf(other.get()),
                  ending);
    }
  }

  void drop() {
    held = null;
  }

  void release(RecordFlags ending) {
    if (held != null) {
      held.accept(ending);
      held = null;
    }
  }
}
