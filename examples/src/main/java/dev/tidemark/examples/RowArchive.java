package dev.tidemark.examples;

import static java.util.Objects.requireNonNull;

import dev.tidemark.client.Alteration;
import dev.tidemark.client.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The manual's recipe for keeping history. It takes the changes of a {@code history()}. */
final class RowArchive {
  record Lane(String table, int index) {}

  record Archived(
      String table, String identity, Change.Origin why, Map<Map<String, Object>, Long> rows) {}

  final Map<Lane, Map<Map<String, Object>, Long>> present = new HashMap<>();
  final List<Archived> archive = new ArrayList<>();

  void apply(Change change) {
    Lane lane = new Lane(change.table(), change.lane());
    String identity = change.schema().identity();
    switch (change.op()) {
      case TRUNCATE -> {
        Map<Map<String, Object>, Long> rows = present.remove(lane);
        if (rows != null && change.origin() != Change.Origin.SOURCE) {
          archive.add(new Archived(change.table(), identity, change.origin(), rows));
        }
      }
      case ALTER -> {
        Map<Map<String, Object>, Long> rows = new HashMap<>();
        Alteration alteration = requireNonNull(change.alteration());
        present
            .getOrDefault(lane, Map.of())
            .forEach((row, count) -> rows.merge(alteration.apply(row), count, Long::sum));
        present.put(lane, rows);
      }
      case LIVE ->
          archive.removeIf(old -> old.why == Change.Origin.RECOPY && old.identity.equals(identity));
      default -> {
        Map<Map<String, Object>, Long> rows =
            present.computeIfAbsent(lane, unused -> new HashMap<>());
        if (change.before() != null) {
          rows.merge(change.before(), -change.count(), (a, b) -> a + b == 0 ? null : a + b);
        }
        if (change.after() != null) {
          rows.merge(change.after(), change.count(), Long::sum);
        }
      }
    }
  }
}
