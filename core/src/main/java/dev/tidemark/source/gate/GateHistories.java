package dev.tidemark.source.gate;

import dev.tidemark.model.table.Gate;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.GateHistory.Step;
import dev.tidemark.model.table.TableName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The gates in a catalog's state. By itself, the store of a source that has no pipeline. */
public final class GateHistories implements GateStore {
  private final Map<Long, GateHistory> byRelation = new LinkedHashMap<>();

  /** Those of earlier epochs, each until a table of its name has taken it over. */
  private final Map<TableName, GateHistory> former = new LinkedHashMap<>();

  @Override
  public synchronized List<GateHistory> gates() {
    return Stream.concat(former.values().stream(), byRelation.values().stream()).toList();
  }

  @Override
  public synchronized boolean reviseGates(List<GateHistory> records) {
    records.forEach(this::revise);
    return records.stream().allMatch(this::has);
  }

  /** Versions begin anew in each epoch, so they alone do not refuse a writer that was held up. */
  public synchronized boolean reviseGates(List<GateHistory> records, int epoch) {
    records.stream().filter(one -> one.epoch() == 0 || one.epoch() == epoch).forEach(this::revise);
    return records.stream().allMatch(this::has);
  }

  private void revise(GateHistory record) {
    GateHistory last = stored(record);
    if (record.version() == (last == null ? 0 : last.version()) + 1) {
      if (record.sighted() == null && (last == null || last.sighted() != null)) {
        former.remove(record.name());
      }
      restore(record);
    }
  }

  @Override
  public Map<Long, Set<TableName>> routedNames() {
    return Map.of();
  }

  /** As {@link #forgetRelations}, where a sight is worth as much as one from before any epoch. */
  public synchronized void forgetAllButSights() {
    List<GateHistory> sights =
        byRelation.values().stream().filter(one -> one.sighted() != null).toList();
    sights.forEach(one -> byRelation.remove(one.relation()));
    forgetRelations();
    sights.forEach(this::restore);
  }

  public synchronized boolean has(GateHistory record) {
    GateHistory stored = stored(record);
    return stored == null ? isEmpty(record) : stored.equals(record);
  }

  /** From a snapshot. */
  public synchronized void restore(GateHistory record) {
    GateHistory kept = isEmpty(record) ? null : record;
    if (record.relation() == 0) {
      former.compute(record.name(), (_, _) -> kept);
    } else {
      byRelation.compute(record.relation(), (_, _) -> kept);
    }
  }

  /**
   * A new epoch finds gates by name. Of several records with one name, the latest that has columns
   * stays, and recalls what the others withheld.
   */
  public synchronized void forgetRelations() {
    for (GateHistory record : byRelation.values()) {
      former.merge(record.name(), record.withoutRelation(), GateHistories::later);
    }
    byRelation.clear();
    former.replaceAll((_, record) -> soughtAgain(record));
  }

  /** This epoch's source may be older than the last one's. */
  private static GateHistory soughtAgain(GateHistory record) {
    Gate gate = record.latest();
    return gate == null || gate.shut() || !gate.withholdsOnlyDropped()
        ? record
        : record.next(0, List.of(new Step(0, gate.shutUntil(1))), record.purgeBelow());
  }

  /** In another database, even an id that is as it was says nothing. */
  public synchronized void forgetSource() {
    forgetRelations();
    former.replaceAll((_, record) -> record.withoutFormerRelation());
  }

  private static GateHistory later(GateHistory one, GateHistory other) {
    long purgeBelow = Math.max(one.purgeBelow(), other.purgeBelow());
    Gate older = one.latest();
    Gate newer = other.latest();
    if (older == null || newer == null) {
      GateHistory kept = newer == null ? one : other;
      return kept.next(0, kept.steps(), purgeBelow);
    }
    boolean olderStays = newer.present().isEmpty() && !older.present().isEmpty();
    Gate gate = olderStays ? older.recalling(newer) : newer.recalling(older);
    GateHistory merged = other.next(0, List.of(new Step(0, gate)), purgeBelow);
    // It stands for two tables, so neither's first gate may end the search for the other.
    boolean isShared =
        olderStays || (!older.denied().isEmpty() && one.formerRelation() != other.formerRelation());
    return isShared ? merged.withoutFormerRelation() : merged;
  }

  private @Nullable GateHistory stored(GateHistory record) {
    return record.relation() == 0 ? former.get(record.name()) : byRelation.get(record.relation());
  }

  private static boolean isEmpty(GateHistory record) {
    return record.steps().isEmpty()
        && record.purgeBelow() == 0
        && record.sighted() == null
        && record.ended() == null;
  }
}
