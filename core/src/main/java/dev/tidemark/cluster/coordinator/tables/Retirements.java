package dev.tidemark.cluster.coordinator.tables;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tidemark.config.Config;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.mark.Token;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.TableRecord.Leaving;
import dev.tidemark.source.Session.Listing;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what becomes of the rows of a table that is no longer captured. Nothing else does: at a
 * drop or a rename, a lane only freezes.
 *
 * @param existing every relation of the source, as of a list that was made after {@code
 *     listedAfter}
 */
record Retirements(Config config, Map<Long, Listing> existing, Token listedAfter) {
  /** For a name that no included table has. Empty if its lanes need no mark now. */
  Optional<Mark.Retire> choose(TableRecord record, List<LaneProgress> lanes) {
    Placement placement = record.placement();
    boolean leftOut = !config.includes(placement.table());
    if (!RequiredAction.mustRetire(lanes)
        && !(leftOut && lanes.stream().anyMatch(Retirements::endsIfLeftOut))) {
      return Optional.empty();
    }
    boolean exists = lanes.stream().anyMatch(lane -> existing.containsKey(lane.relation()));
    boolean gone = !leftOut || (!exists && lanes.stream().anyMatch(lane -> lane.relation() != 0));
    // A table that was only renamed emits its rows again under the new name, so it keeps none.
    boolean renamed =
        !lanes.stream().allMatch(lane -> hasGone(record, existing.get(lane.relation())));
    boolean empties = gone && (renamed || isDisownedInPart(lanes) || !keeps(config, record, lanes));
    return Optional.of(
        new Mark.Retire(
            placement,
            PendingTable.basis(lanes),
            PendingTable.written(lanes),
            empties,
            gone ? listedAfter : null,
            gone && exists && !empties,
            false));
  }

  /**
   * Whether the table of its rows, which the source lists like this, is dropped or has left its
   * root.
   */
  static boolean hasGone(TableRecord record, @Nullable Listing table) {
    return table == null
        || (!record.parents().isEmpty()
            && record.placement().endsBetween(lastListed(record), table.attachment()));
  }

  /**
   * What becomes of the rows in the lanes of a placement that the table has left. Kept ones go only
   * for the move that is on record, and only while their table is there to emit them again.
   */
  Leaving ofMove(TableRecord record, Placement old, List<LaneProgress> lanes) {
    Leaving recorded = requireNonNullElse(record.leaving(), Leaving.DELETE);
    if (isDisownedInPart(lanes)) {
      return Leaving.DELETE;
    }
    // A debt may have rows that no report counts.
    boolean mayHaveRows =
        PendingTable.written(lanes) || lanes.stream().anyMatch(LaneProgress::inherited);
    if (recorded != Leaving.DELETE || !mayHaveRows || !keeps(config, record, lanes)) {
      return recorded;
    }
    boolean isOnRecord =
        record.leaving() != null && record.earlier().getLast().id().equals(old.id());
    boolean dropped =
        lanes.stream()
            .anyMatch(lane -> lane.relation() != 0 && !existing.containsKey(lane.relation()));
    // A lane that starts blank may have lost the move's mark, and must do as the others have.
    boolean stay =
        lanes.stream().noneMatch(LaneProgress::inherited)
            || lanes.stream()
                .anyMatch(lane -> lane.state() == TableState.RETIRED && lane.digest().rows() != 0);
    return isOnRecord && !(dropped && stay) ? Leaving.DELETE : Leaving.ABANDON;
  }

  /** The log knows the last parents of a table that was attached and dropped between two lists. */
  static boolean keeps(Config config, TableRecord record, List<LaneProgress> lanes) {
    Attachment logged =
        lanes.stream()
            .flatMap(lane -> Stream.ofNullable(lane.droppedFrom()))
            .findFirst()
            .orElse(null);
    if (logged == null || (logged.root() != 0 && logged.equals(lastListed(record)))) {
      return config.keepsOnDrop(record.name(), record.parents(), lanes);
    }
    boolean asPartition = config.keepsOnDrop(record.name(), logged.parents(), lanes);
    // A topic of its root would have kept the rows, which now have no other copy than this.
    boolean byParents = logged.root() != 0 || (asPartition && record.placement().tie() != null);
    return byParents
        ? asPartition
        : config.keepOnDrop().of(record.name(), List.of()).orElse(asPartition);
  }

  /**
   * For a name that has retired with a detached partition's rows, in a format with truncates. They
   * go once that partition is live in their topic again, under another name.
   *
   * @param lanesOf the present lanes of a name
   */
  Optional<Mark.Retire> ofReturned(
      List<LaneProgress> lanes, Function<TableName, List<LaneProgress>> lanesOf) {
    return lanes.stream()
        .filter(
            lane -> lane.placement().isTiedLeaf() && lane.keepsOnDrop() && lane.digest().rows() > 0)
        .filter(lane -> requireNonNull(lane.settings()).format().hasTruncate())
        .findFirst()
        .filter(former -> emptiesAsOne(former.placement()))
        .filter(former -> areAll(lanes, TableState.RETIRED, former.relation()))
        .filter(former -> config.includes(former.placement().table()))
        .filter(former -> {
          Listing table = existing.get(former.relation());
          return table != null && replace(lanesOf.apply(table.name()), former);
        })
        .map(former ->
            new Mark.Retire(
                former.placement(), PendingTable.basis(lanes), true, true, listedAfter));
  }

  /** A retired lane gets no debt, so a shard that is lost with the mark would keep its rows. */
  static boolean emptiesAsOne(Placement retired) {
    return Set.copyOf(retired.shards()).size() == 1;
  }

  private static boolean replace(List<LaneProgress> lanes, LaneProgress former) {
    return areAll(lanes, TableState.LIVE, former.relation())
        && lanes.getFirst().placement().topic().equals(former.placement().topic())
        && !lanes.getFirst().placement().parents().isEmpty();
  }

  static boolean areAll(List<LaneProgress> lanes, TableState state, long relation) {
    return !lanes.isEmpty()
        && lanes.size() == lanes.getFirst().placement().lanes()
        && lanes.stream().allMatch(lane -> lane.state() == state && lane.relation() == relation);
  }

  /** Whether a shard has yet to tell what it has seen of a kept table's end, or missed in a gap. */
  static boolean awaitALane(Placement table, ProgressView progress) {
    long pos = progress.pos(table);
    List<LaneProgress> lanes = progress.lanes(table);
    return pos < PendingTable.basis(lanes)
        && lanes.stream().anyMatch(lane -> lane.keepsOnDrop() && lane.gap() != null);
  }

  /** Whether a gap has hidden from one lane the truncate or rename that another has seen. */
  private static boolean isDisownedInPart(List<LaneProgress> lanes) {
    List<LaneProgress> frozen =
        lanes.stream()
            .filter(lane -> lane.state() == TableState.PENDING && lane.relation() != 0)
            .toList();
    return frozen.stream()
        .filter(lane -> lane.disowned() && (!lane.owesOldKeys() || lane.digest().rows() > 0))
        .anyMatch(seer ->
            frozen.stream()
                .anyMatch(lane ->
                    !lane.disowned()
                        && lane.gap() != null
                        && lane.digest().rows() > 0
                        && lane.relation() == seer.relation()
                        && lane.generation() == seer.generation()));
  }

  private static @Nullable Attachment lastListed(TableRecord record) {
    TableRecord.Admission admission = record.admission();
    return admission == null ? null : admission.attachment();
  }

  /** Leaving a table out ends any failure but that of its deletes. */
  private static boolean endsIfLeftOut(LaneProgress lane) {
    LaneProgress.Parked parked = lane.parked();
    return lane.state() == TableState.FAILED
        && (lane.retry() || !lane.disowned())
        && (parked == null || parked.state() != TableState.RETIRED);
  }
}
