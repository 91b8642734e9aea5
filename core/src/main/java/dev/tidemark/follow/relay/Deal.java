package dev.tidemark.follow.relay;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.row.RowHasher;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Shape;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How one relation's rows are dealt out, as far as its shards' reports prove it. */
final class Deal {
  private final LaneProgress.Intake intake;
  private final RowHasher hasher;
  private final Placement placement;

  /** These get every change. */
  private final BitSet unproved;

  /** {@code lanes} has, for the shards whose reports count, each lane that may follow it. */
  static Optional<Deal> among(long relation, int[] route, Map<Integer, List<LaneProgress>> lanes) {
    return lanes.values().stream()
        .flatMap(List::stream)
        .filter(lane -> lane.intake() != null && lane.intake().relation() == relation)
        .findFirst()
        .map(model -> new Deal(model, route, lanes));
  }

  private Deal(LaneProgress model, int[] route, Map<Integer, List<LaneProgress>> lanes) {
    this(requireNonNull(model.intake()), model.placement(), new BitSet());
    for (int shard : route) {
      List<LaneProgress> own = lanes.get(shard);
      unproved.set(shard, own == null || !own.stream().allMatch(this::suits));
    }
  }

  private Deal(LaneProgress.Intake intake, Placement placement, BitSet unproved) {
    this.intake = intake;
    this.placement = placement;
    this.unproved = unproved;
    hasher = new RowHasher(intake.cells(), intake.cells());
  }

  /** After DDL. Empty if the lanes' reports do not say how they will take it. */
  Optional<Deal> after(Shape now) {
    return intake.after(now, placement).map(next -> new Deal(next, placement, unproved));
  }

  boolean isComplete() {
    return unproved.isEmpty();
  }

  /** A change in another layout stops every lane. */
  boolean holdsFor(int layout) {
    return intake.layout() == layout;
  }

  /** The shard whose lane has this row; -1 if there is no row. */
  int ownerOf(@Nullable Slice image) {
    List<Integer> owners = placement.shards();
    return image == null ? -1 : owners.get(hasher.lane(image, owners.size()));
  }

  boolean needsAll(int shard) {
    return unproved.get(shard);
  }

  private boolean suits(LaneProgress lane) {
    return lane.state() == TableState.RETIRED
        || (intake.equals(lane.intake()) && placement.shards().equals(lane.placement().shards()));
  }
}
