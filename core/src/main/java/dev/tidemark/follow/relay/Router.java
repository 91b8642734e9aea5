package dev.tidemark.follow.relay;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.BatchBuilder;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.model.mark.Mark;
import dev.tidemark.model.table.Redirect;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogListener;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Hands each entry of the log to the shards that need it. */
final class Router implements LogListener {
  private static final Slice NO_VALUES = Slice.of(new byte[0]);

  /** To send a shard so many costs about as much as to read its journal back to its last report. */
  private static final int UNDEALT_BATCHES = 16;

  private final Batcher batcher;
  private final Predicate<Mark> gates;

  private final Routes routes = new Routes();
  private final Deals deals;
  private final int[] allShards;

  private long pos;
  private long number;
  private boolean starts;

  /** Of this transaction's changes that may have gone to shards which do not need them. */
  private long undealtBytes;

  Router(
      Batcher batcher, Predicate<Mark> gates, int shards, List<Catalog.Route> known, Deals deals) {
    this.deals = deals;

    this.batcher = batcher;
    this.gates = gates;

    this.allShards = IntStream.range(0, shards).toArray();
    known.forEach(route -> routes.add(route.relation(), route.placement()));
    known.forEach(route -> deals.doubt(route.relation(), 0));
  }

  void review(long nowMillis) {
    deals.review(routes, batcher.committedPos(), nowMillis);
  }

  @Override
  public void begin(long pos, long txid, long commitMicros) {
    batcher.begin(new Entry.Begin(pos, txid, commitMicros));
    this.pos = pos;
    number = 0;
    undealtBytes = 0;
  }

  @Override
  public void change(long relation, int layout, @Nullable Slice before, @Nullable Slice after) {
    change(relation, layout, before, after, 0);
  }

  @Override
  public void change(
      long relation, int layout, @Nullable Slice before, @Nullable Slice after, long address) {
    number++;
    reviewIfLong(relation, before, after);
    Deal deal = deals.of(relation);
    deal = deal != null && deal.holdsFor(layout) ? deal : null;
    int from = deal == null ? -1 : deal.ownerOf(before);
    int to = deal == null ? -1 : deal.ownerOf(after);
    boolean retired = deals.isRetired(relation);
    for (int shard : routes.of(relation)) {
      if (retired || (deal != null && shard != from && shard != to && !deal.needsAll(shard))) {
        batcher.spare(shard);
      } else if (deals.leftOut.has(relation, routes)) {
        // No lane takes a change in another layout for a row.
        batcher.builder(shard, number).row(number, relation, ~layout, null, NO_VALUES);
      } else {
        BatchBuilder builder = batcher.builder(shard, number);
        if (address != 0 && deals.needsPages(relation)) {
          builder.leaveRoomForPages(address);
        }
        builder.row(number, relation, layout, before, after);
      }
    }
  }

  private void reviewIfLong(long relation, @Nullable Slice before, @Nullable Slice after) {
    if (deals.awaitsReports(relation)) {
      undealtBytes += (before == null ? 0 : before.length()) + (after == null ? 0 : after.length());
      if (undealtBytes >= (long) UNDEALT_BATCHES * batcher.splitBytes()) {
        undealtBytes = 0;
        deals.reviewAtLength(routes, pos - 1);
      }
    }
  }

  @Override
  public void truncate(long relation) {
    number++;
    for (int shard : routes.of(relation)) {
      batcher.builder(shard, number).truncate(number, relation);
    }
  }

  @Override
  public void altered(long relation, Description now, boolean imagesChanged) {
    altered(relation, now, imagesChanged, List.of());
  }

  void altered(long relation, Description now, boolean imagesChanged, List<Redirect> redirects) {
    number++;
    deals.altered(relation, now, pos);
    boolean dropped = now instanceof Description.Dropped;
    for (int shard : relation == UNKNOWN_RELATION ? allShards : routes.of(relation, now)) {
      BatchBuilder builder = batcher.builder(shard, number);
      builder.redirect(redirects);
      builder.altered(number, relation, now, imagesChanged);
    }
    if (dropped) {
      routes.remove(relation);
      deals.leftOut.forget(relation);
    }
  }

  @Override
  public void mark(Slice bytes) {
    number++;
    Mark mark = Mark.decode(bytes);
    // Also if only another relay passes it on.
    OptionalLong started = JournaledStarts.startedBy(mark);
    if (started.isPresent()) {
      deals.doubt(started.getAsLong(), pos);
      deals.leftOut.mayStart(started.getAsLong());
    } else if (mark instanceof Mark.Retire retire && retire.listedAfter() == null) {
      routes.relations(retire.placement()).forEach(one -> deals.expectRetirement(one, pos));
    }
    if (mark instanceof Mark.Start start && start.capture().byPage()) {
      deals.expectCopyByPage(start.relation(), pos);
    }
    if (!gates.test(mark)) {
      return;
    }
    if (mark instanceof Mark.ForTable one
        && one.placement().shards().stream().anyMatch(shard -> shard >= allShards.length)) {
      // An earlier pipeline of this name has left it in the log.
      return;
    }
    int[] shards =
        switch (mark) {
          // The lanes that the name has moved from must hear it too, and no route need name them.
          case Mark.Created created when created.placement().version() > 0 -> allShards;
          case Mark.ForTable one -> Routes.lanes(one.placement());
          default -> allShards;
        };
    if (mark instanceof Mark.Start start) {
      routes.add(start.capture().shape().relation(), start.placement());
      starts = true;
    } else if (mark instanceof Mark.Created created) {
      routes.add(created.capture().shape().relation(), created.placement());
      routes.rename(created.capture().shape().relation(), created.placement().table());
      starts = true;
    } else if (mark instanceof Mark.Blocked blocked) {
      routes.add(0, blocked.placement());
    } else if (mark instanceof Mark.Named named) {
      routes.add(0, named.placement());
      routes.rename(named.relation(), named.placement().table());
    } else if (mark instanceof Mark.Watch watch) {
      routes.add(watch.relation(), watch.placement());
    } else if (mark instanceof Mark.Forget forget) {
      routes.forget(forget.placement().table());
    }

    for (int shard : shards) {
      batcher.builder(shard, number).mark(number, bytes);
    }
  }

  boolean isStranger(long relation, TableName name) {
    return routes.isStranger(relation, name);
  }

  /** Leaves out the number of an entry that another relay may have here. */
  @Override
  public void skip() {
    number++;
  }

  @Override
  public void commit() {
    batcher.commit();
    if (starts) {
      // A merger saves a new table only between batches, and must do so before it emits any of it.
      batcher.flush(false);
      starts = false;
    }
  }
}
