package dev.tidemark.model.table;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a table lives. Lane {@code n} is merged by shard {@code shards.get(n)}. A shard may have
 * several, unless the topic is shared. A table that moves gets the next version, whose lanes are
 * new ones.
 *
 * @param shared whether {@code topic} holds many tables, in one partition per shard
 * @param parents the tables that it was a partition of when it was placed, the nearest first
 * @param version zero until the table has moved
 * @param baseSeq what its lanes count from, which those of earlier versions cannot reach
 * @param family whether it is a debezium leaf in its partitioned table's topic. Keys can pass
 *     between those, so all have the same shards and {@code laneKey}.
 * @param firstRank zero unless it comes from {@link #only}
 * @param tie null if the table has this topic by its own name
 */
public record Placement(
    TableName table,
    String topic,
    boolean shared,
    List<Integer> shards,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<TableName> parents,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int version,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long baseSeq,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean family,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int firstRank,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LaneKey laneKey,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Tie tie) {
  /** More records than a lane emits between the last report and the mark that stops it. */
  public static final long SEQ_STRIDE = 10_000_000_000L;

  /** How a table's topic depends on what the table is attached to. */
  public enum Tie {
    /** Its root chose the topic, or a parent's section did. */
    ROOT,
    /** Its section names a family's topic, which it has only while it is attached. */
    ASIDE
  }

  /** With its index, this is a lane's identity. Two versions of a table can be in one shard. */
  public record Id(TableName table, int version) implements Comparable<Id> {
    private static final Comparator<Id> ORDER =
        Comparator.comparing(Id::table).thenComparingInt(Id::version);

    @Override
    public int compareTo(Id other) {
      return ORDER.compare(this, other);
    }
  }

  /** A lane's identity within its shard, which has {@code rank} lower lanes of the placement. */
  public record Slot(Id id, int rank) implements Comparable<Slot> {
    private static final Comparator<Slot> ORDER =
        Comparator.comparing(Slot::id).thenComparingInt(Slot::rank);

    @Override
    public int compareTo(Slot other) {
      return ORDER.compare(this, other);
    }
  }

  /** A table's first, outside any family. A shared topic has room for one lane in each shard. */
  public Placement(
      TableName table,
      String topic,
      boolean shared,
      List<Integer> shards,
      List<TableName> parents) {
    this(
        table,
        topic,
        shared,
        shared ? shards.stream().distinct().toList() : shards,
        parents,
        0,
        0,
        false,
        0,
        null,
        null);
  }

  /** For a table that is no partition. */
  public Placement(TableName table, String topic, boolean shared, List<Integer> shards) {
    this(table, topic, shared, shards, List.of());
  }

  /**
   * Where its lanes count from after a lost history with this base. Each of a table's placements
   * has its own, as one that it has left may yet delete its rows.
   */
  public long baseAfter(long seqBase) {
    return seqBase == 0 ? 0 : seqBase + version * SEQ_STRIDE;
  }

  public Id id() {
    return new Id(table, version);
  }

  public Placement withTopic(String other) {
    return new Placement(
        table, other, shared, shards, parents, version, baseSeq, family, firstRank, laneKey, tie);
  }

  public Placement with(@Nullable Tie other) {
    return new Placement(
        table, topic, shared, shards, parents, version, baseSeq, family, firstRank, laneKey, other);
  }

  /**
   * Whether its records end because its table has come under another root, or under none.
   *
   * @param was null if that was never recorded
   */
  public boolean endsBetween(@Nullable Attachment was, Attachment now) {
    return tie != null
        && (was == null ? parents.isEmpty() != (now.root() == 0) : was.root() != now.root());
  }

  /** Whether it was placed as a partition, in a topic that a detach would take it from. */
  @JsonIgnore
  public boolean isTiedLeaf() {
    return tie != null && !parents.isEmpty();
  }

  public Placement withVersion(int other, long base) {
    return new Placement(
        table, topic, shared, shards, parents, other, base, family, firstRank, laneKey, tie);
  }

  /** As a leaf of a family whose rows are dealt out like this. */
  public Placement inFamily(List<Integer> common, @Nullable LaneKey key) {
    return new Placement(
        table, topic, shared, common, parents, version, baseSeq, true, 0, key, Tie.ROOT);
  }

  public int lanes() {
    return shards.size();
  }

  /** The lanes that this shard has, in order. */
  public List<Integer> lanesIn(int shard) {
    return IntStream.range(0, lanes()).filter(lane -> shards.get(lane) == shard).boxed().toList();
  }

  public Slot slot(int lane) {
    return new Slot(id(), rank(shards.get(lane), lane));
  }

  /** As if the table had only this lane, which is in this shard. It keeps its slot. */
  public Placement only(int shard, int lane) {
    return new Placement(
        table,
        topic,
        shared,
        List.of(shard),
        parents,
        version,
        baseSeq,
        family,
        rank(shard, lane),
        laneKey,
        tie);
  }

  private int rank(int shard, int lane) {
    return firstRank + Collections.frequency(shards.subList(0, Math.min(lane, lanes())), shard);
  }

  public int partition(int lane) {
    return shared ? shards.get(lane) : lane;
  }
}
