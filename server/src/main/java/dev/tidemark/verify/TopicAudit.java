package dev.tidemark.verify;

import static java.util.stream.Collectors.groupingBy;

import dev.tidemark.model.progress.LaneProgress;
import dev.tidemark.model.progress.TableState;
import dev.tidemark.model.table.Placement;
import dev.tidemark.output.TopicReader;
import dev.tidemark.output.encoding.SinkReplay;
import dev.tidemark.verify.TopicHistory.Track;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Reads one debezium topic from its first record, as a stock consumer does. The reports are read
 * before and after each partition, so a table that changes meanwhile is not judged.
 */
final class TopicAudit {
  private final SinkAudit.Access access;
  private final List<LaneProgress> suspects;
  private final String topic;
  private final boolean isFamily;
  private final Map<String, List<String>> flaws = new HashMap<>();

  /** {@code suspects} are the topic's lanes that are to be judged. */
  TopicAudit(SinkAudit.Access access, List<LaneProgress> suspects) {
    this.access = access;
    this.suspects = suspects;
    topic = suspects.getFirst().placement().topic();
    isFamily = suspects.stream().anyMatch(lane -> lane.placement().family());
  }

  /** By table. */
  Map<String, List<String>> flaws() {
    Collection<LaneProgress> partitions = partitions();
    try (MovedRows moved =
        new MovedRows(access.history(), access.budgetBytes() / 2, access.spillDirectory())) {
      for (LaneProgress lane : partitions) {
        List<String> found = read(lane, Optional.of(moved).filter(_ -> partitions.size() > 1));
        suspects.stream()
            .map(Track::of)
            .filter(track -> track.partition() == Track.of(lane).partition())
            .forEach(track -> flawsOf(track.table()).addAll(found));
      }
      for (String table : moved.tables()) {
        flawsOf(table)
            .add(
                "a sink that reads %s by key can lose rows of %s, as they have earlier records in other Kafka partitions; set another topic and more partitions for it, and have its consumers read that from empty state"
                    .formatted(topic, table));
      }
    }
    return flaws;
  }

  private List<String> flawsOf(String table) {
    return flaws.computeIfAbsent(table, _ -> new ArrayList<>());
  }

  /** A lane in each. In a family's topic, the tables that have left count too. */
  private Collection<LaneProgress> partitions() {
    Stream<LaneProgress> others =
        isFamily
            ? Stream.concat(access.lanes().get(), access.history().lastReports())
                .filter(lane -> lane.placement().topic().equals(topic) && isTied(lane))
                .filter(lane -> lane.seq() > lane.placement().baseSeq())
            : Stream.empty();
    Map<Integer, LaneProgress> lanes = new TreeMap<>();
    Stream.concat(suspects.stream(), others)
        .forEach(lane -> lanes.putIfAbsent(Track.of(lane).partition(), lane));
    return lanes.values();
  }

  private List<String> read(LaneProgress lane, Optional<MovedRows> moved) {
    int partition = Track.of(lane).partition();
    Map<String, List<LaneProgress>> before = lanesIn(partition);
    Map<String, Table> tables = new TreeMap<>();
    Set<String> keyed = new HashSet<>();
    Function<String, Table> named =
        name ->
            tables.computeIfAbsent(
                name,
                _ ->
                    table(new Track(topic, partition, name), before.getOrDefault(name, List.of())));
    try (SinkReplay replay = new SinkReplay(access.budgetBytes() / 2, access.spillDirectory())) {
      access
          .topics()
          .read(
              lane.placement(),
              lane.lane(),
              0,
              record -> {
                if (record.table() != null && record.lastSeq() > 0) {
                  replay.accept(record);
                  if (record.key() != null) {
                    keyed.add(record.table().text());
                  }
                  named.apply(record.table().text()).accept(record, moved);
                }
                return true;
              });
      Reported reported = new Reported(named, lanesIn(partition), new HashMap<>());
      List<SinkReplay.Flaw> found = replay.flaws(reported);
      for (Table table : tables.values()) {
        if (keyed.contains(table.track.table())) {
          access
              .leftRows()
              .standing(table.track, reported.left.getOrDefault(table.track.table(), 0L));
        }
      }
      return found.stream()
          .map(flaw -> "a sink that reads %s by key %s".formatted(topic, flaw.sentence()))
          .toList();
    }
  }

  private Map<String, List<LaneProgress>> lanesIn(int partition) {
    return access
        .lanes()
        .get()
        .filter(lane ->
            lane.placement().topic().equals(topic) && Track.of(lane).partition() == partition)
        .collect(groupingBy(lane -> Track.of(lane).table()));
  }

  private Table table(Track track, List<LaneProgress> lanes) {
    Optional<LaneProgress> live =
        lanes.stream()
            .filter(lane -> lanes.size() == 1 && lane.state() == TableState.LIVE)
            .findAny();
    return new Table(
        track,
        lanes,
        live,
        isFamily && lanes.stream().allMatch(TopicAudit::isTied),
        leftUpTo(track, lanes));
  }

  /** The seq up to which the name's records are of ended tables that have left their rows. */
  private long leftUpTo(Track track, List<LaneProgress> lanes) {
    return Stream.concat(access.history().lastReports(track).stream(), lanes.stream())
        .mapToLong(lane ->
            lane.closed() || (lane.state() == TableState.RETIRED && lane.leavesRows())
                ? lane.seq()
                : lane.ownSeq() - 1)
        .max()
        .orElse(0);
  }

  /** A plain table is, if the pattern of a family's leaves has given it their topic. */
  private static boolean isTied(LaneProgress lane) {
    return lane.placement().family() || lane.placement().tie() == Placement.Tie.ROOT;
  }

  /** One name in the partition, with its {@code lanes} as they were before the reading. */
  private record Table(
      Track track,
      List<LaneProgress> lanes,
      Optional<LaneProgress> live,
      boolean isLeaf,
      long leftUpTo) {
    void accept(TopicReader.Stored record, Optional<MovedRows> moved) {
      if (isLeaf || live.filter(lane -> lane.placement().lanes() > 1).isPresent()) {
        moved.ifPresent(rows -> rows.accept(track, record, live, isLeaf));
      }
    }
  }

  /** {@code left} counts, by table, the standing rows that ended tables have left. */
  private record Reported(
      Function<String, Table> before, Map<String, List<LaneProgress>> after, Map<String, Long> left)
      implements SinkReplay.Tables {
    @Override
    public boolean isLeaf(String table) {
      return before.apply(table).isLeaf() && lanes(table).allMatch(TopicAudit::isTied);
    }

    @Override
    public boolean isCurrent(String table, long seq) {
      List<LaneProgress> both = lanes(table).toList();
      return both.size() == 2
          && both.getFirst().generation() == both.getLast().generation()
          && both.stream()
              .allMatch(lane -> lane.state() == TableState.LIVE && seq >= lane.firstSeq());
    }

    @Override
    public boolean mayStand(String name, long seq) {
      return seq <= before.apply(name).leftUpTo()
          || lanes(name).anyMatch(lane -> seq >= lane.firstSeq() || lane.disowned());
    }

    @Override
    public void stands(String name, long seq) {
      if (seq <= before.apply(name).leftUpTo()) {
        left.merge(name, 1L, Long::sum);
      }
    }

    private Stream<LaneProgress> lanes(String table) {
      return Stream.concat(
          before.apply(table).lanes().stream(), after.getOrDefault(table, List.of()).stream());
    }
  }
}
