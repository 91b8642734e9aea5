package dev.tidemark.cluster.coordinator;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Entry;
import dev.tidemark.follow.journal.Shards;
import dev.tidemark.merge.shard.BlankShard;
import dev.tidemark.merge.shard.ShardLog;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.recovery.Remains;
import dev.tidemark.source.Session;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a running pipeline more shards. Each step follows from the catalog, so any coordinator can
 * go on, and stands only if the binding is still the one that it was based on.
 *
 * <pre>
 * 1. the topics get their partitions, and relays must write to them
 * 2. once one has, the shards get empty checkpoints at a mark, and then mergers
 * 3. once every report tells consumers of them, they may get lanes
 * </pre>
 */
public final class Growth {
  private static final Logger LOG = LoggerFactory.getLogger(Growth.class);
  private static final long IDLE_MILLIS = 1000;

  /** A step that keeps failing, as if Kafka refuses partitions, must leave time for the tables. */
  private static final long RETRY_MILLIS = 12_000;

  private record Beginning(Catalog.Binding binding, List<Long> journalEnds, Entry.Begin mark) {}

  private int wanted;
  private final IntPredicate isConfigured;
  private final String owner;
  private final Remains pipeline;
  private final IntConsumer prepare;
  private @Nullable Beginning beginning;
  private long nextMillis = Long.MIN_VALUE;

  /** {@code prepare} gives the topics the partitions for so many shards. */
  public Growth(Config config, String owner, Remains pipeline, IntConsumer prepare) {
    wanted = config.shardsAreSet() ? config.shards() : 0;
    isConfigured = shards -> config.shardsAreSet() || shards == config.shards();
    this.owner = owner;
    this.pipeline = pipeline;
    this.prepare = prepare;
  }

  /** In place of a number in the config. */
  public void want(int shards) {
    wanted = shards;
    nextMillis = Long.MIN_VALUE;
  }

  public void step(Session session, long nowMillis) {
    if (nowMillis < nextMillis) {
      return;
    }

    // It is asked first, as the topics have it only until the binding does.
    int first = pipeline.shards();
    Catalog.Binding binding = pipeline.catalog().binding().orElse(null);
    if (binding == null || binding.history().isNew() || binding.halt().isPresent()) {
      return;
    }

    Shards shards = Objects.requireNonNullElse(binding.history().shards(), Shards.of(first));
    // The config cannot stand in for lost topics of a number that followed from the data.
    boolean isKept = binding.history().shards() != null || isConfigured.test(first);
    if (isKept && shards.placed() == shards.journaled() && wanted <= shards.placed()) {
      nextMillis = nowMillis + IDLE_MILLIS;
      return;
    }

    nextMillis = nowMillis + RETRY_MILLIS;
    advance(session, binding, shards);
    nextMillis = nowMillis;
  }

  private void advance(Session session, Catalog.Binding binding, Shards shards) {
    if (shards.merged() < shards.journaled()) {
      begin(session, binding, shards);
    } else if (shards.placed() < shards.merged()) {
      long told =
          pipeline
              .progress()
              .reports(shards.merged())
              .filter(report -> report.shardCount() == shards.merged())
              .count();
      if (told == shards.merged() && record(binding, Shards.of(shards.merged()))) {
        LOG.info("the pipeline has grown from {} to {} shards", shards.placed(), shards.merged());
      }

    } else if (binding.history().shards() == null) {
      record(binding, shards);
    } else {
      prepare.accept(wanted);
      record(binding, new Shards(shards.placed(), shards.merged(), wanted));
    }
  }

  private void begin(Session session, Catalog.Binding binding, Shards shards) {
    ShardProgress other = pipeline.progress().shard(0).orElse(ShardProgress.none(0));
    if (other.epoch() != binding.epoch() || other.isBlank()) {
      return;
    }
    Beginning chosen = beginning;
    if (chosen == null || !chosen.binding().equals(binding)) {
      beginning = choose(session, binding, shards, other.commitMicros());
      return;
    }
    // Only a report from beyond the mark says whether copying is paused there.
    if (other.pos() < chosen.mark().pos()) {
      return;
    }

    // If this fails, the journal may no longer have those offsets.
    beginning = null;

    List<Boolean> added =
        pipeline.withShards(
            shards.merged(),
            shards.journaled(),
            owner,
            (shard, log) -> {
              long offset = chosen.journalEnds().get(shard - shards.merged());
              // A merger that starts after this look at the binding fences the commit.
              if (journalEnd(log) <= offset || !pipeline.catalog().bind(binding).equals(binding)) {
                return false;
              }
              BlankShard.add(log, binding, offset, chosen.mark(), other);
              return true;
            });
    if (added.contains(false)) {
      beginning = chosen;
    } else {
      record(binding, new Shards(shards.placed(), shards.journaled(), shards.journaled()));
    }
  }

  /**
   * Null until a relay has written to each new shard. No earlier relay can meet a mark after that.
   */
  private @Nullable Beginning choose(
      Session session, Catalog.Binding binding, Shards shards, long micros) {
    List<Long> ends =
        pipeline.withShards(
            shards.merged(), shards.journaled(), owner, (_, log) -> journalEnd(log));
    return !ends.contains(0L) && session.boot() == binding.boot()
        ? new Beginning(binding, ends, new Entry.Begin(session.heartbeat(), 0, micros))
        : null;
  }

  private static long journalEnd(ShardLog log) {
    return log.takeOver(List.of()).journalEnd();
  }

  private boolean record(Catalog.Binding binding, Shards shards) {
    Catalog.Binding next = binding.with(binding.history().withShards(shards));
    return pipeline.catalog().bind(binding, next, List.of()).equals(next);
  }
}
