package dev.tidemark.follow.relay;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.relay.NewTableFilter.Naming;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Redirect;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Arrival;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogListener;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns the source's word of a new table into a mark, which gives it a lane, and a route for the
 * rows that follow. Tables that are created in a row are admitted together, as that asks Kafka.
 *
 * <p>A captured table that shows up under another name with no such word gets a lane too, at the
 * commit. That lane announces a gap.
 *
 * <p>DDL is passed on with the events topic that the table's parents give it. That too asks Kafka,
 * once for a run of it.
 *
 * <p>Relays with different configs may disagree on a table. Each passes on exactly one entry for it
 * all the same, so they number a transaction's entries alike, and a merger can go on with either.
 */
final class NewTables implements LogListener {
  private static final int BATCH_TABLES = 200;

  private final Router next;
  private final NewTableFilter admission;
  private final Runnable fence;

  /** At most one of these two has entries that are yet to be passed on. */
  private final List<Arrival> waiting = new ArrayList<>();

  private final List<Altered> altered = new ArrayList<>();

  private record Altered(long relation, Description now, boolean imagesChanged) {}

  /** With whether the table was a stranger to that name then. A drop ends its route. */
  private final Map<Naming, Boolean> unannounced = new LinkedHashMap<>();

  private final long[] journaledPos;
  private long pos;

  /** Each shard's journal has come as far as its {@code journaledPos} in this very log. */
  NewTables(Router next, NewTableFilter admission, Runnable fence, long[] journaledPos) {
    this.fence = fence;
    this.journaledPos = journaledPos;
    this.next = next;
    this.admission = admission;
  }

  @Override
  public void arrived(Arrival table) {
    passOnAltered();
    unannounced.remove(new Naming(table.shape().relation(), table.shape().name()));
    waiting.add(table);
    if (waiting.size() == BATCH_TABLES) {
      admit();
    }
  }

  @Override
  public void begin(long pos, long txid, long commitMicros) {
    this.pos = pos;
    next.begin(pos, txid, commitMicros);
  }

  @Override
  public void change(long relation, int layout, @Nullable Slice before, @Nullable Slice after) {

    caughtUp().change(relation, layout, before, after);
  }

  @Override
  public void change(
      long relation, int layout, @Nullable Slice before, @Nullable Slice after, long address) {
    caughtUp().change(relation, layout, before, after, address);
  }

  @Override
  public void truncate(long relation) {
    caughtUp().truncate(relation);
  }

  @Override
  public void altered(long relation, Description now, boolean imagesChanged) {
    admit();
    if (!(now instanceof Description.Refused refused && refused.lacksName())) {
      now.table()
          .ifPresent(name ->
              unannounced.merge(
                  new Naming(relation, name), next.isStranger(relation, name), Boolean::logicalOr));
    }
    altered.add(new Altered(relation, now, imagesChanged));
    // A drop ends a route, which the next entry may ask about.
    if (altered.size() == BATCH_TABLES || !(now instanceof Description.Usable)) {
      passOnAltered();
    }
  }

  /** Not at the commit, as another table may take the name before that. */
  @Override
  public void missed(SortedMap<Long, TableName> tables) {
    Map<Naming, Boolean> strangers = new LinkedHashMap<>();
    tables.forEach((relation, name) -> strangers.put(new Naming(relation, name), true));
    var _ = caughtUp();
    notice(strangers);
  }

  @Override
  public void mark(Slice mark) {
    caughtUp().mark(mark);
  }

  @Override
  public void skip() {
    caughtUp().skip();
  }

  @Override
  public void commit() {
    Router router = caughtUp();
    if (!unannounced.isEmpty()) {
      notice(unannounced);
      unannounced.clear();
    }
    router.commit();
  }

  private Router caughtUp() {
    admit();
    passOnAltered();
    return next;
  }

  private void passOnAltered() {
    if (altered.isEmpty()) {
      return;
    }
    Function<Shape, List<Redirect>> redirects =
        admission.redirects(
            altered.stream().flatMap(one -> one.now.usableShape().stream()).toList());
    for (Altered one : altered) {
      List<Redirect> own = one.now.usableShape().map(redirects).orElse(List.of());
      next.altered(one.relation, one.now, one.imagesChanged, own);
    }
    altered.clear();
  }

  private void notice(Map<Naming, Boolean> tables) {
    boolean repeats = Arrays.stream(journaledPos).allMatch(head -> pos < head);
    Map<Naming, Mark> marks =
        admission.notice(
            tables.keySet().stream()
                .filter(table -> !repeats && tables.getOrDefault(table, false))
                .toList(),
            fence);
    for (Naming table : tables.keySet()) {
      Optional.ofNullable(marks.get(table))
          .ifPresentOrElse(mark -> next.mark(Slice.of(mark.encode())), next::skip);
    }
  }

  private void admit() {
    if (waiting.isEmpty()) {
      return;
    }
    // Mergers drop a repeat, so a forgotten table would have a route and no lane, which is a gap.
    // In new log a tombstone proves nothing, as a restored source gives out its ids again.
    List<Arrival> tables = List.copyOf(waiting);
    boolean repeats = Arrays.stream(journaledPos).anyMatch(head -> pos < head);
    Map<Arrival, Mark> marks =
        admission.admit(
            repeats
                ? admission.withoutForgotten(tables, shard -> pos < journaledPos[shard])
                : tables,
            pos,
            fence);
    for (Arrival table : tables) {
      Mark mark = marks.get(table);
      if (mark == null) {
        next.arrived(table);
      } else {
        next.mark(Slice.of(mark.encode()));
      }
    }
    waiting.clear();
  }
}
