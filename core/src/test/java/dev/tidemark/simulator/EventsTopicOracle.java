package dev.tidemark.simulator;

import static dev.tidemark.simulator.Oracle.require;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.progress.LaneProgress.Gap;
import dev.tidemark.model.table.TableName;
import dev.tidemark.output.EventsGap;
import dev.tidemark.output.Op;
import dev.tidemark.output.OutputRow;
import dev.tidemark.output.RecordFlags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Checks that an events topic has each change of its table once, whole and in the source's order,
 * or else a gap record that covers it. It reads nothing but that topic.
 */
final class EventsTopicOracle {
  private record Commit(int history, long pos) {}

  /** With neither row it is a truncate. */
  private record Change(Slice before, Slice after) {}

  private static final Change TRUNCATE = new Change(null, null);

  /** What a consumer of one table's events has read. */
  private static final class Topic {
    final Map<Commit, List<Change>> changes = new HashMap<>();
    final List<Oracle.Event> gaps = new ArrayList<>();
    Oracle.Sent last;

    Topic copy() {
      Topic copy = new Topic();
      changes.forEach((commit, own) -> copy.changes.put(commit, new ArrayList<>(own)));
      copy.gaps.addAll(gaps);
      copy.last = last;
      return copy;
    }

    Stream<Gap> gapsIn(int epoch) {
      return gaps.stream()
          .filter(one -> one.epoch() == epoch)
          .map(one -> new Gap(one.gap().from(), one.gap().to()));
    }
  }

  private final World world;
  private final Database database;
  private final Map<TableName, Topic> topics = new HashMap<>();

  EventsTopicOracle(World world, Database database) {
    this.world = world;
    this.database = database;
  }

  void committed(Oracle.Sent sent) {
    world.trace(sent);
    Topic topic = topic(sent.id().table());
    requireOrder(topic.last, sent);
    topic.last = sent;
    EventsGap gap = sent.event().gap();
    if (gap != null) {
      world.count("gap record");
      topic.gaps.add(sent.event());
      return;
    }
    OutputRow row = sent.row();
    if (row.op() == Op.UPDATE || row.op() == Op.TRUNCATE) {
      world.count(row.op().label().text() + " in an events topic");
    }
    Commit commit = new Commit(Database.historyOf(row.commitMicros()), row.pos());
    List<Change> told = topic.changes.computeIfAbsent(commit, _ -> new ArrayList<>());
    told.add(new Change(row.before(), row.after()));
    Iterator<Change> made = made(sent.id().table(), commit).iterator();
    for (Change change : told) {
      boolean found = false;
      while (!found && made.hasNext()) {
        found = made.next().equals(change);
      }
      require(found && row.origin() == null, "not the source's next whole change: %s", sent);
    }
  }

  /** Each commit above {@code from} and up to {@code to} is there, or is in a gap. */
  void requireAll(TableName table, int history, int epoch, long from, long to, List<Gap> others) {
    Stream.concat(
            database.allWrites(history, table).subMap(from, false, to, true).keySet().stream(),
            database.truncates.stream()
                .filter(one -> one.table().equals(table) && from < one.pos() && one.pos() <= to)
                .filter(one -> database.makerOf(history, one.pos()) == one.history())
                .map(Database.Truncate::pos))
        .forEach(pos ->
            require(
                hasAll(table, database.makerOf(history, pos), pos)
                    || covers(Stream.concat(topic(table).gapsIn(epoch), others.stream()), pos),
                "the events topic of %s lacks a change at %d, and has only the gaps %s",
                table,
                pos,
                topic(table).gaps));
  }

  /** If the table has changed since its events stopped, a gap record must have said that. */
  void requireWordOfAStop(TableName table, int history, int epoch, long eventsTo, long pos) {
    database.allWrites(history, table).subMap(eventsTo, false, pos, true).keySet().stream()
        .filter(at -> !hasAll(table, database.makerOf(history, at), at))
        .findFirst()
        .ifPresent(at ->
            require(
                topic(table)
                    .gapsIn(epoch)
                    .anyMatch(gap -> gap.from() <= eventsTo && eventsTo < gap.to()),
                "the events of %s stop at %d with no word, and it has changed at %d: %s",
                table,
                eventsTo,
                at,
                topic(table).gaps));
  }

  boolean hasAll(TableName table, int history, long pos) {
    Commit commit = new Commit(history, pos);
    return made(table, commit).equals(topic(table).changes.getOrDefault(commit, List.of()));
  }

  /** A restore of the source may have undone commits that the topic has. */
  void requireGapsOverUndone(TableName table, int epoch) {
    for (Commit commit : topic(table).changes.keySet()) {
      require(
          database.makerOf(database.history(), commit.pos()) == commit.history()
              || covers(topic(table).gapsIn(epoch), commit.pos())
              || topic(table).gapsIn(epoch).anyMatch(gap -> gap.from() == 0),
          "the event of %s at %s was undone, and its topic has no gap for that",
          table,
          commit);
    }
  }

  Runnable backUp() {
    return Backups.of(topics, Topic::copy);
  }

  private static void requireOrder(Oracle.Sent last, Oracle.Sent sent) {
    require(sent.ending() != RecordFlags.EXACT, "an event claims to be exact: %s", sent);
    if (last == null || sent.isGap() || last.event().epoch() != sent.event().epoch()) {
      return;
    }
    require(
        last.ending() == RecordFlags.MORE
            ? sent.row().pos() == last.row().pos()
            : sent.row().pos() > last.row().pos() || last.isGap(),
        "pos or last is wrong: %s follows %s",
        sent,
        last);
  }

  private static boolean covers(Stream<Gap> gaps, long pos) {
    return gaps.anyMatch(gap -> gap.from() < pos && pos <= gap.to());
  }

  private List<Change> made(TableName table, Commit commit) {
    if (database.truncates.contains(new Database.Truncate(table, commit.history(), commit.pos()))) {
      return List.of(TRUNCATE);
    }
    Database.Write write = database.writes(commit.history(), table).get(commit.pos());
    List<Change> changes = new ArrayList<>();
    Iterator<Database.Half> halves =
        (write == null ? List.<Database.Half>of() : write.halves()).iterator();
    while (halves.hasNext()) {
      Database.Half half = halves.next();
      changes.add(
          half.added()
              ? new Change(null, half.image())
              : new Change(
                  half.image(), database.updated.contains(half) ? halves.next().image() : null));
    }
    return changes;
  }

  private Topic topic(TableName table) {
    return topics.computeIfAbsent(table, _ -> new Topic());
  }
}
