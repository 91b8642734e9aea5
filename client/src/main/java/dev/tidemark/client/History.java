package dev.tidemark.client;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;

/**
 * Lets a consumer of history go by table and lane alone, and tells it when held rows can go.
 *
 * <p>A lane shows that it equals the source by an exact record, and by a record in the schemas
 * topic as it goes live. So a consumer that is behind needs no cut to learn of that.
 *
 * <p>Nothing here is in the bookmark. After a restart a {@link Change.Op#LIVE} may be repeated,
 * which finds no held rows.
 */
final class History {
  private final Schemas schemas;
  private final Map<LaneId, Cursor> cursors;

  /** The consumer has had every {@link Change.Op#LIVE} below this place. */
  private final SourcePosition resumedAt;

  /** By table, the highest placement that has had a record. */
  private final Map<String, Integer> placements = new HashMap<>();

  /** The lanes that have equalled the source since they were emptied, with their identities. */
  private final Map<LaneId, String> whole = new HashMap<>();

  private record Copy(SourcePosition place, LaneId lane, Schema schema) {}

  /** By identity, the lane that has last gone live with it. */
  private final Map<String, Copy> latest = new HashMap<>();

  /** Lanes that went live with records which were parked, and so lie behind later ones. */
  private final Map<LaneId, Schemas.Live> awaited = new HashMap<>();

  /** The identities for which the consumer holds no rows. */
  private final Set<String> released = new HashSet<>();

  /** {@code cursors} is a view of all the subscription's. */
  History(Schemas schemas, Map<LaneId, Cursor> cursors, SourcePosition resumedAt) {
    this.resumedAt = resumedAt;
    this.schemas = schemas;
    this.cursors = cursors;
  }

  /** Adds the changes for the lane's next row, which the cursor has not passed yet. */
  void add(Cursor lane, LaneRecord.Row row, SourcePosition place, List<Change> changes) {
    takeLivesBelow(place, changes);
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
      takeBack(lane, change, changes);
    } else {
      changes.add(change);
    }
    Schemas.Live live = awaited.get(id);
    boolean endsCopy = live != null && live.seq() == change.seq() && awaited.remove(id, live);
    if (row.exact() || endsCopy || dropped) {
      noteWhole(id, change.schema(), place, changes);
    }
    if (dropped) {
      latest.remove(change.schema().identity());
    }
  }

  /** An idle table's copy that a release before 0.9.0 made can end with nothing that says so. */
  void reach(Cut cut, List<Change> changes) {
    takeLivesBelow(new SourcePosition(cut.epoch(), cut.pos() + 1), changes);
    for (TablePosition table : cut.tables().values()) {
      if (table.exact()) {
        table.schema().ifPresent(schema -> release(schema, cut.pos(), changes));
      }
    }
  }

  private void takeLivesBelow(SourcePosition place, List<Change> changes) {
    for (Schemas.Live live = schemas.takeLiveBelow(place);
        live != null;
        live = schemas.takeLiveBelow(place)) {
      Cursor lane = cursors.get(live.lane());
      noteLatest(new Copy(live.place(), live.lane(), live.schema()));
      if (lane == null || lane.delivered(false) > live.seq()) {
        continue;
      }
      if (lane.delivered(false) < live.seq()) {
        awaited.put(live.lane(), live);
      } else if (live.place().compareTo(resumedAt) < 0) {
        whole.put(live.lane(), live.schema().identity());
      } else {
        noteWhole(live.lane(), live.schema(), live.place(), changes);
      }
    }
  }

  /** A later table of the name may be described before it takes back the former one's rows. */
  private void takeBack(Cursor lane, Change truncate, List<Change> changes) {
    LaneId id = lane.laneReport.id();
    Schema former = schemas.find(id, lane.delivered(false), -1).orElse(truncate.schema());
    whole.remove(id);
    released.remove(former.identity());
    Change.Origin origin =
        truncate.origin() == Change.Origin.REPAIR ? Change.Origin.RECOPY : truncate.origin();
    changes.add(Change.truncate(former, id.lane(), truncate.seq(), truncate.pos(), origin));
    // A renamed table can be whole under its new name before the former one gives up its rows.
    Copy copy = latest.get(former.identity());
    if (copy != null && isWhole(copy.lane, copy.schema)) {
      release(copy.schema, truncate.pos(), changes);
    }
  }

  /** The consumer now holds the rows of one of this table's {@link ForgottenLanes}. */
  void forgot(Schema schema) {
    released.remove(schema.identity());
    placements.remove(schema.table());
  }

  private void noteWhole(LaneId id, Schema schema, SourcePosition place, List<Change> changes) {
    String identity = schema.identity();
    boolean isNews = !identity.equals(whole.put(id, identity));
    if (isNews) {
      noteLatest(new Copy(place, id, schema));
    }
    if ((isNews || !released.contains(identity)) && isWhole(id, schema)) {
      release(schema, place.pos(), changes);
    }
  }

  private void noteLatest(Copy copy) {
    latest.merge(
        copy.schema.identity(), copy, BinaryOperator.maxBy(Comparator.comparing(Copy::place)));
  }

  /** Whether all lanes of this one's placement are. */
  private boolean isWhole(LaneId id, Schema schema) {
    return IntStream.range(0, schema.lanes())
        .mapToObj(lane -> whole.get(new LaneId(id.table(), id.placement(), lane)))
        .allMatch(schema.identity()::equals);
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
    for (Cursor lane : cursors.values()) {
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
    return cursors.values().stream()
        .filter(lane -> lane.laneReport.id().table().equals(table))
        .filter(lane -> lane.delivered(false) > lane.laneReport.baseSeq())
        .mapToInt(lane -> lane.laneReport.id().placement())
        .max()
        .orElse(0);
  }
}
