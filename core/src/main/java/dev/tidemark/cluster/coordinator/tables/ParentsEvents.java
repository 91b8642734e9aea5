package dev.tidemark.cluster.coordinator.tables;

import dev.tidemark.config.Config;
import dev.tidemark.config.EventsTopics;
import dev.tidemark.model.table.EventsTopic;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Redirect;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import java.util.List;
import java.util.Optional;

/**
 * Finds the events topic that a table's parents give it. The lanes that it has need that from the
 * attach on, as the coordinator moves it only later, and it may be gone by then. See
 * journal/one-rule-for-events.md.
 */
record ParentsEvents(Config config, int shards, Families families) {

  /** The record, asking for every events topic that one of its lanes may write to. */
  TableRecord reserving(TableRecord record, List<TableName> parents) {
    TableRecord next = record;
    for (Placement writer : record.placements()) {
      EventsTopic wanted = wanted(record, writer, parents).map(Redirect::events).orElse(null);
      next = wanted == null ? next : EventsTopics.reserving(next, writer, wanted);
    }
    return next;
  }

  /** For each of its placements that can write to that topic, and has it reserved. */
  List<Redirect> redirects(TableRecord record, List<TableName> parents) {
    return record.placements().stream()
        .flatMap(writer -> reserved(record, writer, parents).stream())
        .toList();
  }

  /** The same for its present placement, unless that is to have no events topic. */
  Optional<Redirect> ofNewLanes(TableRecord record, List<TableName> parents) {
    return reserved(record, record.placement(), parents).filter(one -> one.events() != null);
  }

  private Optional<Redirect> reserved(
      TableRecord record, Placement writer, List<TableName> parents) {
    return wanted(record, writer, parents)
        .flatMap(wanted ->
            wanted.events() == null
                ? Optional.of(wanted)
                : EventsTopics.reserved(record, writer, wanted.events())
                    .map(events -> new Redirect(wanted.version(), events, wanted.awaitsMove())));
  }

  private Optional<Redirect> wanted(TableRecord record, Placement writer, List<TableName> parents) {
    Placement placed = record.placement();
    boolean stays =
        parents.equals(record.parents()) || config.topics().conflict(placed, parents).isEmpty();
    Placement home =
        stays
            ? placed
            : families.place(record.name(), parents, MovePlanner.ownShards(config, shards, placed));
    EventsTopic events = config.events(home, parents).orElse(null);
    if (events == null) {
      // Only the first lane heeds a redirect, and the others would go on leaving changes to it.
      return Optional.of(new Redirect(writer.version(), null, false))
          .filter(_ -> writer.lanes() == 1);
    }
    boolean keepsShard = writer.shards().getFirst().equals(home.shards().getFirst());
    // A topic of one table is for good one shard's, and the coordinator may yet choose another.
    return Optional.of(new Redirect(writer.version(), events, !keepsShard))
        .filter(_ -> events.shared() || (stays && keepsShard));
  }
}
