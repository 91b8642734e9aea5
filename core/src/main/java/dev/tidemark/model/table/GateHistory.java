package dev.tidemark.model.table;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's record of a relation's gates: one for each stretch of the log that a relay may read
 * again.
 *
 * @param relation zero if only its names mean anything, as in a later epoch
 * @param version one more than that of the record which it replaces; zero if it is not stored
 * @param boot the run of the source whose log has these positions
 * @param steps in rising order; empty once the relation is gone
 * @param purgeBelow records from before this position may hold a denied column; zero if none does
 * @param epoch the only one in which this write may stand; zero for any
 * @param sighted until its first gate, its columns as the pipeline's first start found them. With
 *     no relation, it only says that this root's partitions were sighted, and that none has a gate.
 * @param formerRelation the one that it had in an earlier epoch; zero if that was another database
 * @param ended what a dropped table withheld, with a position above its drop. It counts for nothing
 *     until the source loses that position.
 * @param unproved whether an upgrade found its ids by names, which holds only if the log that was
 *     unread by then shows no rename
 */
public record GateHistory(
    long relation,
    int version,
    TableName name,
    long boot,
    List<Step> steps,
    long purgeBelow,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int epoch,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Gate sighted,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long formerRelation,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Step ended,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unproved) {

  /**
   * What the transaction at {@code pos} has left.
   *
   * @param gate null before the table's first
   * @param open whether its rows passed whole until then
   * @param born whether the log shows the table's birth, and its first gate rests on nothing else
   * @param memo what the source keeps about the table while this gate refuses its rows
   */
  public record Step(
      long pos,
      @Nullable Gate gate,
      boolean open,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean born,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String memo) {
    public Step(long pos, Gate gate) {
      this(pos, gate, false, false, null);
    }

    /** What precedes a table's first gate. */
    public static Step origin(boolean open, boolean born) {
      return new Step(0, null, open, born, null);
    }
  }

  public static GateHistory blank(long relation, TableName name) {
    return new GateHistory(relation, 0, name, 0, List.of(), 0, 0, null, 0, null, false);
  }

  /** A relation's first record, which lets nothing through. */
  public static GateHistory ofSight(long relation, Gate sighted) {
    return new GateHistory(
        relation, 1, sighted.name(), 0, List.of(), 0, 0, sighted, 0, null, false);
  }

  /** Outlasts the sights of the root's partitions, which may all be replaced. */
  public static GateHistory ofSightedRoot(TableName root) {
    return ofSight(0, Gate.blank(root));
  }

  /** As the record that replaces this sight. */
  public GateHistory sightedAs(Gate other) {
    return new GateHistory(relation, version + 1, name, 0, List.of(), 0, 0, other, 0, null, false);
  }

  public boolean isSightedRoot() {
    return relation == 0 && sighted != null;
  }

  public @Nullable Gate latest() {
    return steps.isEmpty() ? null : steps.getLast().gate;
  }

  public long lastPos() {
    return steps.isEmpty() ? 0 : steps.getLast().pos;
  }

  /** The gate after all transactions up to {@code pos}. One that is no longer known is shut. */
  public @Nullable Gate at(long pos) {
    for (Step step : steps.reversed()) {
      if (step.pos <= pos) {
        return step.gate;
      }
    }
    Gate first = steps.isEmpty() ? null : steps.getFirst().gate;
    return first == null ? null : first.shutUntil(steps.getFirst().pos);
  }

  /** That of the gate {@link #at} this position; empty if it has none. */
  public String memoAt(long pos) {
    return steps.reversed().stream()
        .filter(step -> step.pos <= pos)
        .findFirst()
        .map(Step::memo)
        .orElse("");
  }

  /** With another step, and without those that the slot has left behind at {@code confirmedPos}. */
  public List<Step> stepsWith(Step next, long confirmedPos, Step origin) {
    List<Step> earlier = steps.isEmpty() ? List.of(origin) : steps;
    long passed = earlier.stream().filter(step -> step.pos <= confirmedPos).count();
    return Stream.concat(earlier.stream().skip(Math.max(0, passed - 1)), Stream.of(next)).toList();
  }

  /** As the record that replaces this version. */
  public GateHistory next(long otherBoot, List<Step> others, long otherPurgeBelow) {
    Gate last = others.isEmpty() ? null : others.getLast().gate;
    return new GateHistory(
        relation,
        version + 1,
        last == null ? name : last.name(),
        otherBoot,
        others,
        otherPurgeBelow,
        epoch,
        null,
        formerRelation,
        others.isEmpty() ? ended : null,
        unproved);
  }

  /** The same, for a table that is gone. With no {@code last}, nothing of it is remembered. */
  public GateHistory endedAt(@Nullable Step last) {
    return new GateHistory(
        relation,
        version + 1,
        name,
        boot,
        List.of(),
        purgeBelow,
        epoch,
        null,
        formerRelation,
        last,
        unproved);
  }

  public GateHistory in(int otherEpoch) {
    return new GateHistory(
        relation,
        version,
        name,
        boot,
        steps,
        purgeBelow,
        otherEpoch,
        sighted,
        formerRelation,
        ended,
        unproved);
  }

  public GateHistory withoutFormerRelation() {
    return new GateHistory(
        relation, version, name, boot, steps, purgeBelow, epoch, sighted, 0, ended, unproved);
  }

  public GateHistory withUnproved(boolean other) {
    return new GateHistory(
        relation,
        version,
        name,
        boot,
        steps,
        purgeBelow,
        epoch,
        sighted,
        formerRelation,
        ended,
        other);
  }

  /**
   * For a source whose ids and positions mean other things now, and whose names nobody has seen.
   */
  public GateHistory withoutRelation() {
    Gate last = steps.isEmpty() ? sighted : latest();
    if (ended != null) {
      last = requireNonNull(ended.gate).emptied();
    }
    return new GateHistory(
        0,
        version,
        name,
        0,
        last == null ? List.of() : List.of(new Step(0, last.shutUntil(1))),
        purgeBelow == 0 ? 0 : Long.MAX_VALUE,
        0,
        null,
        sighted == null && !unproved ? relation : 0,
        null,
        false);
  }
}
