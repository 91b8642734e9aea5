package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.table.Attachment;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.TableRecord.Admission;
import dev.tidemark.model.table.TableRecord.Leaving;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.Session.Listing;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Decides where a table belongs after DDL. A partitioned table's topic holds exactly its attached
 * leaves, so a table moves if its parents mean another topic. A leaf of a family also leaves and
 * joins again if its bounds may have changed, as its rows then lie in others' ranges.
 *
 * @param existing every table of the source, by its relation
 */
record MovePlanner(
    Config config,
    int shards,
    Families families,
    ProgressView progress,
    Map<Long, Listing> existing) {

  /** Empty if the table stays in its lanes. {@code exposed} is as in {@link Departures}. */
  Optional<Placement> destination(TableRecord record, Listing table, boolean exposed) {
    return afterDdl(record, table, exposed)
        .or(() -> new Widening(config, shards, families, progress).destination(record, table))
        .filter(next -> !isSentBack(record, table, next));
  }

  private Optional<Placement> afterDdl(TableRecord record, Listing table, boolean exposed) {
    Placement placed = record.placement();
    if (table.parents().isEmpty() && families.shutsOut(placed)) {
      return Optional.of(families.place(table.name(), List.of(), ownShards(placed)));
    }
    boolean reparented = !table.parents().equals(record.parents());
    if (!reparented && !placed.family() && table.parents().isEmpty() && !mustLeave(placed)) {
      return Optional.empty();
    }
    if (config.topics().conflict(placed, table.parents()).isPresent()) {
      // The config alone moves no table, as its consumers would read on and see no error.
      return reparented || mustLeave(placed)
          ? Optional.of(families.place(table.name(), table.parents(), ownShards(placed)))
          : Optional.empty();
    }
    Placement wanted = families.fit(families.inTopicOf(placed, table.parents(), ownShards(placed)));
    boolean rejoins =
        record.admission() == null
            ? !wanted.shards().equals(placed.shards())
            : record.excludes(table.relation(), table.attachment());
    return wanted.family() != placed.family() || (placed.family() && (rejoins || exposed))
        ? Optional.of(wanted)
        : Optional.empty();
  }

  /** Whether the table cannot go on in its topic, so that the config may give it another. */
  private boolean mustLeave(Placement table) {
    return families.misfit(table).isPresent() || TopicKeys.hasStopped(table, progress.lanes(table));
  }

  /**
   * Whether the config alone sends it to a topic that it has left. Such moves delete no rows, so
   * its old ones may still be there.
   */
  private boolean isSentBack(TableRecord record, Listing table, Placement next) {
    return isSentByConfig(record, table)
        && !next.topic().equals(record.placement().topic())
        && record.earlier().stream().anyMatch(old -> old.topic().equals(next.topic()));
  }

  private boolean isSentByConfig(TableRecord record, Listing table) {
    return table.parents().equals(record.parents())
        && config.topics().conflict(record.placement(), table.parents()).isPresent();
  }

  /** The reports must have caught up with the list. */
  TableRecord moved(TableRecord record, Listing table, Placement destination, long leastSeq) {
    List<LaneProgress> lanes = progress.lanes(record.placement());
    long seq = Math.max(record.placement().baseAfter(leastSeq), lastSeq(record, lanes));
    // A base that goes by the clock stays in step with baseAfter, so that the next one clears it.
    long base =
        leastSeq == 0 && record.freshBase() == 0
            ? (seq / Placement.SEQ_STRIDE + 2) * Placement.SEQ_STRIDE
            : seq + Placement.SEQ_STRIDE + 1;
    TableRecord moved =
        record.movedTo(
            asLaidOut(record, destination), leaving(record, table, destination, lanes), base);
    // With a route before its first gate, it would pass for a table that is older than the lists.
    return config.excludesColumns() ? moved : moved.withRelation(table.relation());
  }

  /** A table that comes back to its own topic may have been given more partitions since it left. */
  private static Placement asLaidOut(TableRecord record, Placement next) {
    return record.earlier().stream()
        .filter(old -> !old.shared() && !next.shared() && old.topic().equals(next.topic()))
        .filter(old -> !old.topic().equals(record.placement().topic()))
        .findFirst()
        .map(old ->
            new Placement(next.table(), next.topic(), false, old.shards(), next.parents())
                .with(next.tie()))
        .orElse(next);
  }

  /** For a table that stays. */
  static TableRecord updated(TableRecord record, Listing table) {
    Admission admission = record.admission();
    boolean learns =
        admission != null
            && admission.relation() == table.relation()
            && (admission.attachment() == null
                ? !table.parents().isEmpty()
                : !table.attachment().lacksOnlyTheKeyOf(admission.attachment()));
    return record
        .withParents(table.parents())
        .with(
            admission != null && learns
                ? admission.of(table.relation(), table.attachment())
                : admission);
  }

  /**
   * A table that has left its root and its topic is gone from there. Any other emits its rows
   * again, as after a rename. A topic that the config gives up stays as it is, since a sink that
   * reads both would meet its deletes in no order. Rows that an earlier table of the name has left
   * stay too.
   */
  private Leaving leaving(
      TableRecord record, Listing table, Placement destination, List<LaneProgress> lanes) {
    Admission admission = record.admission();
    boolean followsLeftRows =
        lanes.stream()
            .anyMatch(lane ->
                LeftRows.hasEndedWithRows(lane)
                    && lane.relation() != 0
                    && lane.relation() != table.relation());
    if (isSentByConfig(record, table) || followsLeftRows) {
      return Leaving.ABANDON;
    }
    Attachment was = admission == null ? null : admission.attachment();
    // With no start on record, any rows are those of an earlier table of its name. Other parents
    // may then be the same ones under new names.
    boolean leftItsRoot =
        (admission == null || !record.parents().isEmpty())
            && (was == null
                ? table.parents().isEmpty() != record.parents().isEmpty()
                : was.root() != table.attachment().root());
    long owner =
        admission != null && admission.relation() != 0
            ? admission.relation()
            : lanes.stream().mapToLong(LaneProgress::owedRelation).max().orElse(0);
    boolean gone =
        (owner != 0 && owner != table.relation())
            ? Retirements.hasGone(record, existing.get(owner))
            : leftItsRoot && !destination.topic().equals(record.placement().topic());
    return gone ? Leaving.DROP : Leaving.DELETE;
  }

  private List<Integer> ownShards(Placement placed) {
    return ownShards(config, shards, placed);
  }

  /** Those that a table which moves is to have, unless it joins a family. */
  static List<Integer> ownShards(Config config, int shards, Placement placed) {
    int asked = config.table(placed.table()).partitions();
    // A leaf's lanes were chosen for its whole family.
    int lanes = asked > 0 ? asked : placed.family() ? 1 : placed.lanes();
    return lanes == placed.lanes()
        ? placed.shards()
        : ShardChooser.byName(placed.table().toString(), lanes, shards);
  }

  private static long lastSeq(TableRecord record, List<LaneProgress> lanes) {
    Tombstone earlier = record.tombstone();
    LongStream buried =
        earlier == null
            ? LongStream.empty()
            : LongStream.concat(
                earlier.seqs().stream().mapToLong(Long::longValue),
                earlier.earlySeqs().stream().mapToLong(Long::longValue));
    return LongStream.concat(
            buried, lanes.stream().mapToLong(lane -> Math.max(lane.seq(), lane.earlySeq())))
        .reduce(record.freshBase(), Math::max);
  }
}
