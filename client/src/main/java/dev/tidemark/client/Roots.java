package dev.tidemark.client;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The root of every table over time, whether or not it is selected. The schemas topic tells of each
 * attach and detach. A report only has the root that a table had when it was placed, and stands in
 * for a table that has not been started, or that a release before 0.8.0 described.
 */
final class Roots {
  private record Version(long pos, Optional<Root> root) {}

  /**
   * By table and placement. Two placements can be in different shards, and so come in any order.
   */
  private final Map<String, NavigableMap<Integer, Deque<Version>>> newestFirst = new HashMap<>();

  private final Map<String, Root> placed = new HashMap<>();

  /** Takes a record of the schemas topic. One lane speaks for all, so that they are in order. */
  void described(Json schema) {
    if (!schema.has("parents") || schema.number("lane") != 0) {
      return;
    }
    Version version = new Version(schema.number("pos"), top(schema));
    Deque<Version> versions =
        newestFirst
            .computeIfAbsent(schema.text("table"), unused -> new TreeMap<>())
            .computeIfAbsent(LaneId.of(schema).placement(), unused -> new ArrayDeque<>(1));
    Version last = versions.peekFirst();
    if (last == null || !last.root.equals(version.root) || last.pos > version.pos) {
      versions.addFirst(version);
    }
  }

  /** Takes a lane of a report. */
  void reported(Json lane) {
    if (lane.has("parents")) {
      top(lane).ifPresent(root -> placed.put(lane.text("table"), root));
    }
  }

  Optional<Root> at(String table, long pos) {
    return versions(table)
        .filter(version -> version.pos <= pos)
        .findFirst()
        .map(Version::root)
        .orElseGet(() -> Optional.ofNullable(placed.get(table)));
  }

  /** The last that a table of this name has had, up to this position. */
  Optional<Root> lastUpTo(String table, long pos) {
    return versions(table)
        .filter(version -> version.pos <= pos)
        .flatMap(version -> version.root.stream())
        .findFirst()
        .or(() -> Optional.ofNullable(placed.get(table)));
  }

  /** The tables whose last root is one of these. */
  Set<String> under(Collection<String> roots) {
    Set<String> tables = new HashSet<>(newestFirst.keySet());
    tables.addAll(placed.keySet());
    tables.removeIf(table ->
        lastUpTo(table, Long.MAX_VALUE).filter(root -> roots.contains(root.table())).isEmpty());
    return tables;
  }

  private Stream<Version> versions(String table) {
    return newestFirst
        .getOrDefault(table, Collections.emptyNavigableMap())
        .descendingMap()
        .values()
        .stream()
        .flatMap(Deque::stream);
  }

  private static Optional<Root> top(Json json) {
    return json.objects("parents").stream()
        .reduce((nearer, higher) -> higher)
        .map(parent -> new Root(parent.text("schema"), parent.text("name")));
  }
}
