package dev.tidemark.control;

import static java.util.stream.Collectors.groupingBy;

import dev.tidemark.kafka.Purge;
import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.Settings;
import dev.tidemark.model.table.TableName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds what a purge would take from a table's topic beside the exposed records, as Kafka deletes
 * only a partition's beginning. Present rows must be copied beyond the cut first. Rows that an
 * ended table has left cannot be, so they go only on the operator's word.
 */
final class CutReview {
  private record Place(String topic, int partition) {
    static Place of(LaneProgress lane) {
      return new Place(lane.placement().topic(), lane.placement().partition(lane.lane()));
    }
  }

  /** A lane whose records below {@code seq} go. */
  private record Cut(Placement table, int lane, long seq) {}

  private final Purge purge;
  private final Map<Place, Map<String, List<LaneProgress>>> lanes;
  private final Map<Place, Map<String, List<LaneProgress>>> endings;
  private final Map<Place, List<Cut>> cuts =
      new TreeMap<>(Comparator.comparing(Place::topic).thenComparingInt(Place::partition));
  private final Set<String> toCopy = new TreeSet<>();
  private final Set<String> deleting = new TreeSet<>();
  private final Set<String> keyless = new TreeSet<>();

  /** By topic, the tables whose left rows would go. */
  private final Map<String, Set<String>> leftRows = new TreeMap<>();

  /** {@code ended} are the last reports of all lanes that have ended, the latest last. */
  CutReview(Purge purge, List<LaneProgress> ended, List<LaneProgress> reported) {
    this.purge = purge;
    List<LaneProgress> last = new ArrayList<>(ended);
    reported.stream().filter(lane -> lane.state() == TableState.RETIRED).forEach(last::add);
    endings = byPlace(last);
    lanes = byPlace(reported.stream().filter(lane -> lane.state() != TableState.RETIRED).toList());
  }

  private static Map<Place, Map<String, List<LaneProgress>>> byPlace(List<LaneProgress> all) {
    return all.stream()
        .collect(groupingBy(Place::of, groupingBy(lane -> lane.placement().table().toString())));
  }

  /** Adds the lane's records below this seq to the purge. False if it has none. */
  boolean includeBefore(Placement table, int lane, long seq) {
    boolean hasAny = purge.includeBefore(table, lane, seq);
    if (hasAny) {
      cuts.computeIfAbsent(new Place(table.topic(), table.partition(lane)), _ -> new ArrayList<>())
          .add(new Cut(table, lane, seq));
    }
    return hasAny;
  }

  /** For a table whose present rows lie among its own records that must go. */
  void requireFreshCopy(TableName table) {
    toCopy.add(table.toString());
  }

  /** The topics in which this name's ended lanes have left rows that Kafka still has. */
  List<String> topicsWithLeftRows(String table) {
    return endings.keySet().stream()
        .filter(place -> !in(endings, place, table).isEmpty())
        .filter(place -> takesLeftRows(place, table, Long.MAX_VALUE))
        .map(Place::topic)
        .distinct()
        .sorted()
        .toList();
  }

  /** What an operator must do first. Left rows may go from the {@code discarded} topics. */
  List<String> obstacles(Collection<String> discarded) {
    List.copyOf(cuts.keySet()).forEach(this::review);
    leftRows.keySet().removeAll(Set.copyOf(discarded));
    List<String> obstacles = new ArrayList<>();
    leftRows.forEach((topic, tables) ->
        obstacles.add(
            "the rows that %s left in %s would go too, and may have no other copy; save them, and add --discard %2$s"
                .formatted(String.join(", ", tables), topic)));
    if (!keyless.isEmpty()) {
      obstacles.add(
          "debezium records with no key would no longer add up; give each of these tables the json or arrow format, and purge again once it is live: "
              + String.join(", ", keyless));
    }
    if (!toCopy.isEmpty()) {
      obstacles.add(
          "present rows lie before records that must go; copy them beyond those, and purge again once they are live: tidemark resnapshot --fresh "
              + String.join(" ", toCopy));
    }
    if (!deleting.isEmpty()) {
      obstacles.add(
          "the records of %s are needed for its deletes; see tidemark status, and purge again once it is live"
              .formatted(String.join(", ", deleting)));
    }
    return obstacles;
  }

  private void review(Place place) {
    List<Cut> own = cuts.getOrDefault(place, List.of());
    Map<String, Purge.Taken> taken = new HashMap<>();
    if (own.stream().anyMatch(cut -> cut.table.shared())) {
      do {
        taken = purge.taken(place.topic, place.partition);
      } while (includeEndedKeyless(place, taken));
    } else {
      long seq = own.stream().mapToLong(Cut::seq).max().orElseThrow();
      taken.put(own.getFirst().table.table().toString(), new Purge.Taken(seq - 1, false));
    }
    taken.forEach((table, records) -> {
      if (takesLeftRows(place, table, records.lastSeq())) {
        leftRows.computeIfAbsent(place.topic, _ -> new TreeSet<>()).add(table);
      }
      in(lanes, place, table).forEach(lane -> review(lane, records, own));
    });
  }

  private void review(LaneProgress lane, Purge.Taken records, List<Cut> own) {
    TableName name = lane.placement().table();
    boolean endsAtItsOwnCut =
        own.stream().anyMatch(cut -> cut.table.table().equals(name) && records.lastSeq() < cut.seq);
    boolean losesRows = records.lastSeq() >= lane.firstSeq();
    if (lane.closed()) {
      // Its rows are left ones, so no copy would bring them again.
      return;
    }
    if (lane.retracting() || lane.disowned()) {
      deleting.add(name.toString());
    } else if (records.hasNoKey()
        && isDebezium(lane)
        && !endsAtItsOwnCut
        && (losesRows || !purge.takesAllBefore(lane.placement(), lane.lane(), lane.firstSeq()))) {
      keyless.add(name.toString());
    } else if (losesRows) {
      toCopy.add(name.toString());
    }
  }

  /** Records with no key add up only if all of them stay or go. True if the cut has moved. */
  private boolean includeEndedKeyless(Place place, Map<String, Purge.Taken> taken) {
    boolean hasMoved = false;
    for (Map.Entry<String, Purge.Taken> table : taken.entrySet()) {
      List<LaneProgress> ended = in(endings, place, table.getKey());
      if (table.getValue().hasNoKey()
          && in(lanes, place, table.getKey()).isEmpty()
          && !ended.isEmpty()
          && isDebezium(ended.getLast())) {
        LaneProgress last = ended.getLast();
        if (!purge.takesAllBefore(last.placement(), last.lane(), Long.MAX_VALUE)) {
          hasMoved |= includeBefore(last.placement(), last.lane(), Long.MAX_VALUE);
        }
      }
    }
    return hasMoved;
  }

  /** Whether the name's records up to this seq include any whose rows were meant to stay. */
  private boolean takesLeftRows(Place place, String table, long lastSeq) {
    List<LaneProgress> ended = in(endings, place, table);
    List<LaneProgress> present = in(lanes, place, table);
    if (ended.isEmpty() && present.isEmpty()) {
      // With its reports lost, nothing says that its rows were taken back.
      return true;
    }
    if (present.stream().anyMatch(LaneProgress::closed)) {
      return true;
    }
    // In the other formats, a later table's first record voids the rows of all earlier ones.
    boolean isVoided = present.stream().anyMatch(lane -> lane.settings() != null);
    for (LaneProgress last : ended.reversed()) {
      if (last.state() == TableState.RETIRED
          && last.leavesRows()
          && (isDebezium(last) || !isVoided)
          && (lastSeq >= last.firstSeq() || last.ownSeq() != 0)
          && purge.hasRecordsBefore(last.placement(), last.lane(), last.seq() + 1)) {
        return true;
      }
      isVoided |= last.settings() != null;
    }
    return present.stream()
        .anyMatch(lane ->
            isDebezium(lane)
                && lane.ownSeq() != 0
                && purge.hasRecordsBefore(lane.placement(), lane.lane(), lane.ownSeq()));
  }

  private static List<LaneProgress> in(
      Map<Place, Map<String, List<LaneProgress>>> all, Place place, String table) {
    return all.getOrDefault(place, Map.of()).getOrDefault(table, List.of());
  }

  private static boolean isDebezium(LaneProgress lane) {
    Settings settings = lane.settings();
    return settings != null && settings.format().hasKeyedSinks();
  }
}
