package dev.tidemark.client;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Lets a consumer of history go by table and lane alone, and tells it when held rows can go.
 *
 * <p>Nothing here is in the bookmark. After a restart a {@link Change.Op#LIVE} is repeated, which
 * finds no held rows, or is put off until the table's next exact cut, which only holds them longer.
 */
final class History {
  private final Schemas schemas;
  private final Collection<Cursor> cursors;

  /** By table, the highest placement that has had a record. */
  private final Map<String, Integer> placements = new HashMap<>();

  /** The lanes that have equalled the source since they were emptied, with their identities. */
  private final Map<LaneId, String> whole = new HashMap<>();

  /** The identities for which the consumer holds no rows. */
  private final Set<String> released = new HashSet<>();

  /** {@code cursors} is a view of all the subscription's. */
  History(Schemas schemas, Collection<Cursor> cursors) {
    this.schemas = schemas;
    this.cursors = cursors;
  }

  /** Adds the changes for the lane's next row, which the cursor has not passed yet. */
  void add(Cursor lane, LaneRecord.Row row, List<Change> changes) {
    LaneId id = lane.laneReport.id();
    Change change = row.change();
    int present = placements.computeIfAbsent(id.table(), this::highestBegun);
    if (id.placement() < present) {
      return;
    }
    if (id.placement() > present) {
      archiveLeftRows(id.table(), present, change.pos(), changes);
      placements.put(id.table(), id.placement());
    }

    boolean dropped = change.origin() == Change.Origin.DROPPED;
    if (change.takesRowsBack() && !dropped) {
      changes.add(takeBack(lane, change));
    } else {
      changes.add(change);
    }
    if (row.exact() || dropped) {
      noteWhole(id, change, changes);
    }
  }

  /** An idle table's copy can end with no record that says so. */
  void reach(Cut cut, List<Change> changes) {
    for (TablePosition table : cut.tables().values()) {
      if (table.exact()) {
        table.schema().ifPresent(schema -> release(schema, cut.pos(), changes));
      }
    }
  }

  /** A later table of the name may be described before it takes back the former one's rows. */
  private Change takeBack(Cursor lane, Change truncate) {
    LaneId id = lane.laneReport.id();
    Schema former = schemas.find(id, lane.delivered(false), -1).orElse(truncate.schema());
    whole.remove(id);
    released.remove(former.identity());
    Change.Origin origin =
        truncate.origin() == Change.Origin.REPAIR ? Change.Origin.RECOPY : truncate.origin();
    return Change.truncate(former, id.lane(), truncate.seq(), truncate.pos(), origin);
  }

  /** Stands in for the records of a lane that its table no longer has, after a restore. */
  Change takeBackLostLane(Schema schema, int lane, long seq, long pos) {
    released.remove(schema.identity());
    return Change.truncate(schema, lane, seq, pos, Change.Origin.RECOPY);
  }

  private void noteWhole(LaneId id, Change change, List<Change> changes) {
    Schema schema = change.schema();
    String identity = schema.identity();
    boolean isNews = !identity.equals(whole.put(id, identity));
    // A renamed table can be whole under its new name before the former one gives up its rows.
    if ((isNews || !released.contains(identity))
        && IntStream.range(0, schema.lanes())
            .mapToObj(lane -> whole.get(new LaneId(id.table(), id.placement(), lane)))
            .allMatch(identity::equals)) {
      release(schema, change.pos(), changes);
    }
  }

  private void release(Schema schema, long pos, List<Change> changes) {
    for (String identity : schemas.identitiesOf(schema)) {
      if (released.add(identity)) {
        changes.add(Change.live(schema.withIdentity(identity), pos));
      }
    }
  }

  /**
   * A former placement can end with no truncate, as releases before 0.8.0 kept rows that way. Its
   * rows must not mix with the next one's.
   */
  private void archiveLeftRows(String table, int placement, long pos, List<Change> changes) {
    for (Cursor lane : cursors) {
      LaneId id = lane.laneReport.id();
      long seq = lane.delivered(false);
      if (id.table().equals(table)
          && id.placement() == placement
          && (lane.owes(false) || seq >= lane.laneReport.firstSeq())) {
        schemas
            .find(id, seq, -1)
            .map(schema -> Change.truncate(schema, id.lane(), seq, pos, Change.Origin.INCOMPLETE))
            .ifPresent(changes::add);
      }
    }
  }

  private int highestBegun(String table) {
    return cursors.stream()
        .filter(lane -> lane.laneReport.id().table().equals(table))
        .filter(lane -> lane.delivered(false) > lane.laneReport.baseSeq())
        .mapToInt(lane -> lane.laneReport.id().placement())
        .max()
        .orElse(0);
  }
}
