package dev.tidemark.checker.consumer;

import dev.tidemark.checker.evidence.Causes;
import dev.tidemark.checker.evidence.Columns;
import dev.tidemark.checker.evidence.Digest;
import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.evidence.Findings;
import dev.tidemark.checker.evidence.Report;
import dev.tidemark.checker.evidence.Timeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What the progress topic has said so far. Safe to share between threads. */
public final class Progress {
  private final Evidence evidence;
  private final Findings findings;
  private final Causes causes;
  private final Set<String> topics = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Place> shards = new HashMap<>();
  private final Map<String, TreeMap<Integer, Lanes>> placements = new TreeMap<>();

  /** The shards of which no report has been missed since a full one. */
  private final Set<Integer> whole = new HashSet<>();

  /** The shards that have merged a commit. A new one may report several times before that. */
  private final Set<Integer> begun = new HashSet<>();

  /** Where each lane stood whose shard has started blank, until it is started again. */
  private final Map<Evidence.LaneName, Long> ended = new HashMap<>();

  private final Set<Evidence.LaneName> withEventsTopics = new HashSet<>();

  private int skips;

  /** At {@code wholePos}, every lane of the shard is known to have stood as last reported. */
  private record Place(int epoch, long pos, long wholePos) {}

  private record Lanes(long baseSeq, List<Integer> shards, List<Timeline> timelines) {}

  public Progress(Evidence evidence, Findings findings) {
    this(evidence, findings, Causes.unknown());
  }

  public Progress(Evidence evidence, Findings findings, Causes causes) {
    this.causes = causes;
    this.evidence = evidence;
    this.findings = findings;
  }

  public synchronized void add(byte[] json) {
    JsonNode report = JsonMapper.shared().readTree(json);
    int shard = report.required("shard").asInt();
    // A loss in Kafka raises the epoch too. If no restore can have done so, positions still
    // compare.
    int epoch = causes.complete() ? 0 : report.required("epoch").asInt();
    long pos = report.required("pos").asLong();
    Place previous = shards.get(shard);
    if (report.path("ts").asLong(1) != 0) {
      begun.add(shard);
    } else if (previous != null && begun.contains(shard)) {
      // A shard that starts blank has no commit yet.
      if (!causes.mayHaveLostATopicSince(previous.pos())) {
        findings.add("progress", "shard " + shard + " starts blank without a cause");
      }
      end(report);
      return;
    }
    if (previous == null || previous.epoch() != epoch) {
      previous = new Place(epoch, 0, 0);
    }
    if (pos < previous.pos()) {
      findings.add("shard " + shard, "progress falls from " + previous.pos() + " to " + pos);
    }
    if (report.required("full").asBoolean()) {
      whole.add(shard);
    }
    // Until the next full report, a partial one vouches only for the lanes that it lists.
    shards.put(shard, new Place(epoch, pos, whole.contains(shard) ? pos : previous.wholePos()));
    for (JsonNode lane : report.required("lanes")) {
      Evidence.LaneName name = Evidence.LaneName.of(lane);
      Long endedPos = ended.get(name);
      if (endedPos != null && !lane.has("format")) {
        continue;
      }
      ended.remove(name);
      Report said =
          new Report(
              epoch,
              pos,
              endedPos == null ? previous.wholePos() : Math.min(endedPos, previous.wholePos()),
              lane.required("state").asString(),
              lane.required("generation").asLong(),
              lane.required("seq").asLong(),
              lane.required("first_seq").asLong(),
              lane.required("early_seq").asLong(),
              lane.required("rows").asLong(),
              Digest.parse(
                  lane.required(lane.has("alterations") ? "checksum" : "digest").asString()),
              lane.path("waiting").asBoolean(false),
              lane.at("/gap/from").asLong(0),
              lane.at("/gap/to").asLong(0),
              lane.path("events_to").asLong(Long.MAX_VALUE),
              lane.path("by_page").asBoolean(false),
              lane.path("alterations").asInt(0));
      if (said.seq() > 0) {
        topics.add(lane.required("topic").asString());
      }
      withEventsTopics.remove(name);
      if (lane.has("events")) {
        withEventsTopics.add(name);
        if (said.earlySeq() > 0) {
          topics.add(lane.at("/events/topic").asString());
        }
      }
      timelineOf(lane).add(said);
      evidence.reported(name, said);
    }
  }

  /** These lanes vouch for nothing more, and may not count their last records. */
  private void end(JsonNode report) {
    long pos = shards.getOrDefault(report.required("shard").asInt(), new Place(0, 0, 0)).wholePos();
    for (JsonNode lane : report.required("lanes")) {
      Evidence.LaneName name = Evidence.LaneName.of(lane);
      Timeline timeline = timelineOf(lane);
      Report latest = timeline.latest();
      if (latest != null && ended.putIfAbsent(name, Math.max(pos, latest.pos())) == null) {
        timeline.end(Math.max(pos, latest.pos()), causes.complete());
      }
    }
  }

  /** Whether any lane has been said to have records in this topic. */
  boolean names(String topic) {
    return topics.contains(topic);
  }

  /** Kafka has deleted reports of this shard that were yet to be read. */
  public synchronized void skipped(int shard) {
    skips += whole.remove(shard) ? 1 : 0;
  }

  public synchronized int skips() {
    return skips;
  }

  private Timeline timelineOf(JsonNode lane) {
    Evidence.LaneName name = Evidence.LaneName.of(lane);
    return placements
        .computeIfAbsent(name.table(), _ -> new TreeMap<>())
        .computeIfAbsent(name.placement(), _ -> lanesOf(lane))
        .timelines()
        .get(name.lane());
  }

  private @Nullable Lanes latest(String table) {
    TreeMap<Integer, Lanes> all = placements.get(table);
    return all == null ? null : all.lastEntry().getValue();
  }

  private static Lanes lanesOf(JsonNode lane) {
    List<Integer> shards = lane.required("shards").valueStream().map(JsonNode::asInt).toList();
    return new Lanes(
        lane.path("base_seq").asLong(0), shards, shards.stream().map(_ -> new Timeline()).toList());
  }

  public synchronized int epoch() {
    return shards.values().stream().mapToInt(Place::epoch).max().orElse(0);
  }

  /** Why these tables are not all live at or beyond a position yet, if they are not. */
  public synchronized Optional<String> unfinished(Set<String> names, int leastEpoch, long pos) {
    for (String name : names) {
      Lanes lanes = latest(name);
      for (int lane = 0; lane == 0 || (lanes != null && lane < lanes.shards().size()); lane++) {
        Report latest = lanes == null ? null : lanes.timelines().get(lane).latest();
        Place place = lanes == null ? null : shards.get(lanes.shards().get(lane));
        if (lanes == null || latest == null || place == null) {
          return Optional.of(name + " is not in the progress topic");
        }
        if (!whole.contains(lanes.shards().get(lane))) {
          return Optional.of(name + " awaits a full report");
        }
        boolean isSteady =
            latest.live() || (latest.streaming() && latest.eventsTo() == Long.MAX_VALUE);
        if (!isSteady || place.epoch() < leastEpoch || place.pos() < pos) {
          return Optional.of(
              "%s is %s at pos %d of epoch %d, and the source is at %d"
                  .formatted(name, latest.state(), place.pos(), place.epoch(), pos));
        }
      }
    }
    return causes.witnessesDdl() ? unretired(names) : Optional.empty();
  }

  /** A lane that a table has left takes its rows away before it is retired. */
  private Optional<String> unretired(Set<String> existing) {
    for (var table : placements.entrySet()) {
      TreeMap<Integer, Lanes> own = table.getValue();
      if (own.headMap(own.lastKey(), !existing.contains(table.getKey())).values().stream()
          .flatMap(lanes -> lanes.timelines().stream())
          .map(Timeline::latest)
          .anyMatch(latest -> latest != null && !latest.state().equals("retired"))) {
        return Optional.of("a lane that " + table.getKey() + " has left is not retired");
      }
    }
    return Optional.empty();
  }

  public synchronized boolean wasLiveAfter(String table, long pos) {
    return Stream.ofNullable(latest(table))
        .flatMap(lanes -> lanes.timelines().getFirst().spans().stream())
        .filter(span -> span.lastPos() > pos)
        .limit(1)
        .anyMatch(span -> span.first().live());
  }

  /** Every table that has been reported. The timelines go on changing with later reports. */
  public synchronized List<Evidence.Table> tables(Map<String, Columns> existing) {
    List<Evidence.Table> all = new ArrayList<>();
    placements.forEach((name, own) ->
        own.forEach((placement, lanes) -> {
          List<Long> reached =
              lanes.shards().stream()
                  .map(shard -> shards.getOrDefault(shard, new Place(0, 0, 0)).wholePos())
                  .toList();
          all.add(
              new Evidence.Table(
                  name,
                  placement,
                  lanes.baseSeq(),
                  placement < own.lastKey(),
                  withEventsTopics.contains(new Evidence.LaneName(name, placement, 0)),
                  lanes.timelines(),
                  reached,
                  existing.get(name)));
        }));
    return all;
  }
}
