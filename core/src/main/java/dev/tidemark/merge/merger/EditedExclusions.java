package dev.tidemark.merge.merger;

import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.table.Selection;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.Description;

/**
 * Keeps a lane's events going while the relay excludes other columns than its shape does. A column
 * that the relay leaves out goes at once, as a dropped one does. One that the relay lets in again
 * is cut from each change, as only a start may bring it in.
 */
final class EditedExclusions {
  private EditedExclusions() {}

  /** Brings the lane and a change of another layout into one shape, or leaves both as they are. */
  static Entry.Row fit(LaneState lane, Entry.Row row) {
    Shape shape = lane.table().capture().shape();
    Selection selection = row.selection();
    if (row.layout() == shape.layout() || !selection.explains(shape)) {
      return row;
    }
    Shape common = selection.narrow(shape);
    if (!lanesAgree(lane, common)) {
      return row;
    }
    if (common.layout() != shape.layout()) {
      SourceChanges.followed(
          lane,
          new Entry.Altered(row.number(), row.relation(), new Description.Usable(common), true));
    } else if (lane.mirrorsItsTable()) {
      // A successor would refill the windows with the images as the journal has them.
      lane.freeze();
    }
    return new Entry.Row(
        row.number(),
        row.relation(),
        common.layout(),
        selection.project(row.before(), common),
        selection.project(row.after(), common));
  }

  /** Takes the columns that still await their start out of a definition, if it can tell them. */
  static Entry.Altered fit(LaneState lane, Entry.Altered altered) {
    Shape shape = lane.table().capture().shape();
    if (altered.now() instanceof Description.Usable(Shape logged) && logged.reveals(shape)) {
      Shape rest = Selection.holdBack(logged, shape);
      if (lanesAgree(lane, rest)) {
        return new Entry.Altered(
            altered.number(), altered.relation(), new Description.Usable(rest), true);
      }
    }
    return altered;
  }

  /**
   * With no key, the whole image picks a row's lane. Another shard may have the change from another
   * relay, with other columns, and then each lane could leave it to the other and announce no gap.
   */
  private static boolean lanesAgree(LaneState lane, Shape shape) {
    return lane.placement.lanes() == 1 || !shape.key().isEmpty();
  }
}
