package dev.tidemark.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Each lane's columns over time, from the schemas topic. */
final class Schemas {
  private final Map<LaneId, Deque<Version>> newestFirst = new HashMap<>();

  /** Partitions of one table have the same columns, and new ones can come for ever. */
  private final Map<List<Schema.Column>, List<Schema.Column>> distinctColumns = new HashMap<>();

  /**
   * @param earlySeq zero in a record from before 0.5.0
   * @param hasEventsTopic whether the early seqs count the records of that topic
   */
  private record Version(
      long seq,
      long earlySeq,
      boolean hasEventsTopic,
      boolean readable,
      Schema schema,
      Schema early) {
    boolean hasBegun(long lastSeq, long pos) {
      return seq <= lastSeq || (seq == lastSeq + 1 && schema.pos() <= pos);
    }

    /** Each copy or repair describes its table again. */
    boolean repeats(Version former) {
      return seq >= former.seq
          && earlySeq >= former.earlySeq
          && (earlySeq > 0) == (former.earlySeq > 0)
          && schema.pos() >= former.schema.pos()
          && hasEventsTopic == former.hasEventsTopic
          && readable == former.readable
          && isAlike(schema, former.schema)
          && isAlike(early, former.early);
    }

    private static boolean isAlike(Schema one, Schema other) {
      return one.columns().equals(other.columns())
          && one.key().equals(other.key())
          && one.identity().equals(other.identity())
          && one.ancestors().equals(other.ancestors())
          && one.lanes() == other.lanes();
    }
  }

  /** By name, those of its tables in the order of their first descriptions. */
  private final Map<String, Set<String>> identities = new HashMap<>();

  /** By lane, the source's id for the table that it last had, and that table's identity. */
  private final Map<LaneId, Identified> lastIdentified = new HashMap<>();

  private record Identified(long relation, String identity) {}

  /** By identity, those of earlier epochs from which a table has kept both its name and its id. */
  private final Map<String, Set<String>> earlier = new HashMap<>();

  /** By lane, where its seqs have jumped to. */
  private final Map<LaneId, Set<Long>> bases = new HashMap<>();

  /** By lane, the last seq of each table that was started in it and has ended. */
  private final Map<LaneId, NavigableSet<Long>> writtenEnds = new HashMap<>();

  /** The last early seq of each lane that has not been described since its last report. */
  private final Map<LaneId, Long> earlyEnds = new HashMap<>();

  /** At this place, the lane's records up to {@code seq} equalled the source. */
  record Live(SourcePosition place, LaneId lane, long seq, Schema schema) {}

  /** Those that are yet to be taken. */
  private final Queue<Live> lives = new PriorityQueue<>(Comparator.comparing(Live::place));

  private final boolean keepsLives;

  /** With {@code keepsLives}, the caller must go on taking them with {@link #takeLiveBelow}. */
  Schemas(boolean keepsLives) {
    this.keepsLives = keepsLives;
  }

  /** The earliest; null if there is none below the place. */
  @Nullable Live takeLiveBelow(SourcePosition place) {
    return lives.isEmpty() || lives.element().place.compareTo(place) >= 0 ? null : lives.remove();
  }

  /** Takes the lane of a last report. */
  void ended(Json lane) {
    earlyEnds.put(LaneId.of(lane), lane.number("early_seq"));
    if (lane.has("format")) {
      writtenEnds
          .computeIfAbsent(LaneId.of(lane), unused -> new TreeSet<>())
          .add(lane.number("seq"));
    }
  }

  /**
   * The last record of the tables that had the lane before one that came at this seq: zero if there
   * were none, and empty if none has left a last report.
   */
  Optional<Long> lastWritten(LaneId lane, long seq) {
    return newest(lane, version -> version.seq <= seq).isEmpty()
        ? Optional.of(0L)
        : Optional.ofNullable(
            writtenEnds.getOrDefault(lane, Collections.emptyNavigableSet()).floor(seq));
  }

  void add(Json json) {
    Schema schema = schema(json, json);
    identities
        .computeIfAbsent(schema.table(), unused -> new LinkedHashSet<>())
        .add(schema.identity());
    if (json.has("relation")) {
      Identified now = new Identified(json.number("relation"), schema.identity());
      Identified last = lastIdentified.put(LaneId.of(json), now);
      if (last != null && last.relation() == now.relation() && !last.equals(now)) {
        earlier.computeIfAbsent(now.identity(), unused -> new HashSet<>()).add(last.identity());
      }
    }
    Version version =
        new Version(
            json.number("seq"),
            json.has("early_seq") ? json.number("early_seq") : 0,
            json.flag("events"),
            LaneReport.isReadable(json),
            schema,
            json.has("early") ? schema(json, json.object("early")) : schema);
    if (keepsLives && json.has("live")) {
      int epoch = json.has("epoch") ? (int) json.number("epoch") : 1;
      SourcePosition place = new SourcePosition(epoch, schema.pos());
      lives.add(new Live(place, LaneId.of(json), version.seq - 1, schema));
    }
    // Both seqs begin at a jump, except that releases up to 0.6.0 can describe the early one first.
    Long earlyEnd = earlyEnds.remove(LaneId.of(json));
    if ((version.seq > 1 && version.seq == version.earlySeq)
        || (earlyEnd != null && version.earlySeq - earlyEnd > Cursor.LOSS_SKIP)) {
      bases.computeIfAbsent(LaneId.of(json), unused -> new HashSet<>()).add(version.earlySeq - 1);
    }
    Deque<Version> versions =
        newestFirst.computeIfAbsent(LaneId.of(json), unused -> new ArrayDeque<>());
    if (versions.isEmpty() || !version.repeats(versions.getFirst())) {
      versions.addFirst(version);
    }
  }

  private Schema schema(Json json, Json shape) {
    List<Schema.Column> columns =
        shape.objects("columns").stream()
            .map(one ->
                new Schema.Column(
                    one.text("name"),
                    one.text("type"),
                    one.flag("nullable"),
                    one.has("id") ? (int) one.number("id") : 0))
            .toList();
    return new Schema(
        json.text("table"),
        json.text("schema"),
        json.text("name"),
        json.number("pos"),
        distinctColumns.computeIfAbsent(columns, first -> first),
        shape.list("key", String.class),
        json.has("lanes") ? (int) json.number("lanes") : 1,
        identity(json),
        json.has("ancestors") ? json.list("ancestors", Long.class) : List.of());
  }

  /** A restore can give an id to another table, so an id holds only within its epoch. */
  private static String identity(Json json) {
    return json.has("relation")
        ? json.number("relation") + (json.has("epoch") ? "@" + json.number("epoch") : "")
        : json.text("table");
  }

  /** The schema at a position, for a lane whose last record up to there has this seq. */
  Optional<Schema> find(LaneId lane, long seq, long pos) {
    return newest(lane, version -> version.hasBegun(seq, pos)).map(Version::schema);
  }

  /** The schema of one of the table's records. */
  Schema of(LaneId lane, long seq) {
    return require(lane, version -> version.seq <= seq).schema;
  }

  /** The schema of an early record, which follows the table's record with this seq. */
  Schema ofEarly(LaneRecord early, long seq) {
    return require(
            early.lane(),
            version ->
                version.earlySeq > 0
                    ? version.earlySeq <= early.seq()
                    : version.hasBegun(seq, early.pos()))
        .early;
  }

  /** The table's identity, and then all that it is known to have had before. */
  List<String> identitiesOf(Schema schema) {
    List<String> all = new ArrayList<>(List.of(schema.identity()));
    for (int next = 0; next < all.size(); next++) {
      for (String former : earlier.getOrDefault(all.get(next), Set.of())) {
        if (!all.contains(former)) {
          all.add(former);
        }
      }
    }
    if (all.stream().anyMatch(one -> wasKnownByName(schema.table(), one))) {
      all.add(schema.table());
    }
    return all;
  }

  /** Whether it is the first to be given an id, of a name that an earlier release gave none. */
  private boolean wasKnownByName(String table, String identity) {
    Set<String> all = identities.getOrDefault(table, Set.of());
    return all.contains(table)
        && all.stream().filter(one -> !one.equals(table)).limit(1).anyMatch(identity::equals);
  }

  /** Whether all of these early seqs are those of an events topic, and so are not in early. */
  boolean areInAnEventsTopic(LaneId lane, long firstSeq, long lastSeq) {
    long unexplained = lastSeq;
    for (Version version : newestFirst.getOrDefault(lane, new ArrayDeque<>(0))) {
      if (version.earlySeq <= unexplained) {
        if (!version.hasEventsTopic || version.earlySeq <= firstSeq) {
          return version.hasEventsTopic;
        }
        unexplained = version.earlySeq - 1;
      }
    }
    return false;
  }

  boolean hasBaseFrom(LaneId lane, long seq) {
    return bases.getOrDefault(lane, Set.of()).stream().anyMatch(base -> base >= seq);
  }

  boolean isBase(LaneId lane, long seq) {
    return bases.getOrDefault(lane, Set.of()).contains(seq);
  }

  /** False if the table had the debezium format at this record. */
  boolean isReadable(LaneId lane, long seq) {
    return require(lane, version -> version.seq <= seq).readable;
  }

  private Version require(LaneId lane, Predicate<Version> applies) {
    return newest(lane, applies)
        .orElseThrow(
            () -> new SubscriptionException("the schemas topic does not describe " + lane.table()));
  }

  private Optional<Version> newest(LaneId lane, Predicate<Version> applies) {
    for (Version version : newestFirst.getOrDefault(lane, new ArrayDeque<>(0))) {
      if (applies.test(version)) {
        return Optional.of(version);
      }
    }
    return Optional.empty();
  }
}
