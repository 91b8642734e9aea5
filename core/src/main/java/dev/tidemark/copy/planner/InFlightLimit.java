package dev.tidemark.copy.planner;

import static java.util.Objects.requireNonNullElse;

import dev.tidemark.copy.task.Task;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How many chunks of one shard's tables may be on their way at once. A high mark takes the same
 * path as a live change, so the time until every lane has committed it is the lag of the table's
 * neighbours. The allowance is steered to keep that wait at an <em>aim</em>: the <em>way</em>,
 * which is the wait with nothing queued, plus the lag that the copy may add. A slow source makes no
 * chunk wait, and so is not held back.
 *
 * <p>A wait grows at most in proportion to the chunks on their way. So if a chunk was one of n,
 * then n times the aim over its wait are safe, and that is where the allowance moves within a
 * round. It goes by that n and not by the present allowance, of which no wait has told yet.
 *
 * <p>A wait over the aim that slow commits explain may have the copy as its cause or not, so it
 * leaves the allowance as it is.
 *
 * <p>A shard's tables share one, since a table that begins behind the others' chunks would take
 * their queue for the length of the way, and add its own to it.
 *
 * <p>The chunks also delay shards in which they have no lane. So the allowance falls too if any
 * shard's lag comes near the promise.
 */
final class InFlightLimit {
  /** Fewer bytes than this are sent by resting between rounds. */
  private static final long LEAST_BYTES = 4 << 20;

  /** Tiny chunks cost the brokers by their number. */
  private static final int MOST_OF_FEWEST = 8;

  /**
   * The other shards' queue slows this one's commits too. If each shard added its allowance to
   * that, the wait would grow without end, so the aim stops here, unless more than a second may be
   * added. The worst waits then stay under the promised 5 s.
   */
  private static final double HIGHEST_AIM_MILLIS = 3400;

  private static final double COUNTED_LAG_MILLIS = 1000;

  /** The rest of the promised 5 s is for the journal, and for the chunks that are on their way. */
  private static final double HIGHEST_LAG_MILLIS = 3500;

  /**
   * Part of another shard's lag is its own way, so a cut in proportion would relieve too little.
   */
  private static final double LAG_CUT = 1.25;

  /** The allowance grows by this in a round, or in each second of a longer one. */
  private static final double LARGEST_FACTOR = 2;

  private static final double LARGEST_FACTOR_OF_LONG_ROUND = 4;

  /** An outage makes a whole round wait, and two rounds must undo what that takes. */
  private static final double SMALLEST_FACTOR = 0.25;

  /** The allowance grows at full speed while this part of the allowed lag is unused. */
  private static final double TAPER = 0.5;

  /** How far a round's wait passes the aim if Kafka turns out to have been full before it. */
  private static final double MOST_OVERSHOOT = 4.0 / 3;

  /** Rests take a round's bytes no lower than this, so the copy ends however slow Kafka is. */
  private static final double LEAST_RESTED_BYTES = 512 << 10;

  private static final long LONGEST_REST_MILLIS = 16_000;

  private static final Logger LOG = LoggerFactory.getLogger(InFlightLimit.class);
  private static final int AVERAGED = 8;
  private static final long HISTORY_MILLIS = 60_000;

  private final int addedLagMillis;
  private final int fewestOfOneShard;
  private final double leastBusyShare;

  /** How much of the allowance has been in use, from each time on. */
  private final NavigableMap<Long, Double> used = new TreeMap<>();

  /** The slowest shard's lag, from each time on. */
  private final NavigableMap<Long, Long> lags = new TreeMap<>();

  private final Way way = new Way();
  private int fewest;
  private double chunks;
  private int ceiling;
  private long nowMillis;

  /** The usual wait of late. An outage counts only in part, so that it is soon forgotten. */
  private double roundMillis;

  private long commitMillis;
  private double share = 1;
  private long restMillis;

  InFlightLimit(int addedLagMillis, long chunkBytes) {
    this.addedLagMillis = addedLagMillis;
    fewestOfOneShard = Math.clamp(LEAST_BYTES / chunkBytes, 1, MOST_OF_FEWEST);
    leastBusyShare =
        Math.min(
            1, LEAST_RESTED_BYTES / (double) Math.min(fewestOfOneShard * chunkBytes, LEAST_BYTES));
    fewest = fewestOfOneShard;
    chunks = fewest;
    ceiling = fewest;
  }

  /** Call before the waits of a pass are told. */
  void setTime(long millis) {
    nowMillis = millis;
  }

  /** Sets the part of the allowed lag that it aims for. */
  void setShare(double share) {
    this.share = share;
  }

  /** Sets how long this shard's commits take once their records are stored. */
  void setCommitMillis(long millis) {
    commitMillis = millis;
    way.addCommit(millis, nowMillis);
  }

  /** Sets what {@link SlowestShard} has measured. */
  void setLag(long millis) {
    lags.put(nowMillis, millis);
    lags.headMap(nowMillis - HISTORY_MILLIS).clear();
  }

  /**
   * Sets how many shards the widest table has. Each of them has the least bytes on its way, as it
   * would for a table of its own, since a round takes as long as the slowest of them does.
   */
  void setWidth(int shards) {
    double busyShare = Math.min(1, chunks / fewest);
    fewest = Math.max(fewestOfOneShard, shards / Task.MOST_WIDENING);
    chunks = busyShare < 1 ? busyShare * fewest : Math.max(chunks, fewest);
    ceiling = Math.max(ceiling, fewest);
  }

  /** Sets how many chunks are on their way. The allowance's fraction counts as used. */
  void setUsed(int onTheirWay) {
    used.put(nowMillis, Math.min(chunks, onTheirWay + 1.0));
    used.headMap(nowMillis - HISTORY_MILLIS).clear();
  }

  int chunks(int most) {
    ceiling = Math.max(ceiling, most);
    return Math.min(Math.max(fewest, (int) chunks), most);
  }

  /** How long no task should be issued, for the chunks since the last call. */
  long takeRestMillis() {
    long taken = restMillis;
    restMillis = 0;
    return taken;
  }

  /**
   * A chunk was stored this long after its read had finished. Its commit is still to come, and the
   * unluckiest change beside it has waited about as long again for the commit before.
   */
  void stored(long waitedMillis) {
    steer(waitedMillis + 2.0 * commitMillis, nowMillis - waitedMillis);
  }

  /** A chunk was committed in every lane this long after its read had finished. */
  void merged(long waitedMillis) {
    steer((double) waitedMillis, nowMillis - waitedMillis);
  }

  private void steer(double waitedMillis, long readMillis) {
    double among = usedAt(readMillis);
    way.add(waitedMillis, among, among < fewest + 1);
    double longestWayMillis = HIGHEST_AIM_MILLIS - Math.min(addedLagMillis, COUNTED_LAG_MILLIS);
    double aimMillis = Math.min(way.millis(), longestWayMillis) + share * addedLagMillis;
    double toleratedMillis =
        Math.max(aimMillis, Math.min(Way.mostMillis(commitMillis), HIGHEST_AIM_MILLIS));
    roundMillis =
        Math.min(
            roundMillis + (waitedMillis - roundMillis) / Math.min(way.waits(), AVERAGED),
            MOST_OVERSHOOT * aimMillis);
    long lagMillis = lags.tailMap(readMillis).values().stream().reduce(0L, Math::max);
    double highestLagMillis = HIGHEST_LAG_MILLIS + Math.max(0, addedLagMillis - COUNTED_LAG_MILLIS);
    // The first round may have waited for a takeover's backlog.
    if (waitedMillis > toleratedMillis && way.waits() > fewest) {
      // Later chunks may have lengthened its commit, so they count in part.
      double most = used.tailMap(readMillis).values().stream().reduce(among, Math::max);
      shrink(aimMillis / waitedMillis, (among + most) / 2);
    } else if (lagMillis > highestLagMillis && chunks >= fewest) {
      // The fewest chunks are hardly what another shard waits for, so its lag causes no rests.
      chunks = Math.max(fewest, step(chunks, highestLagMillis / lagMillis / LAG_CUT));
    } else if (waitedMillis <= aimMillis) {
      grow(waitedMillis, aimMillis, among);
    }
    chunks = Math.clamp(chunks, leastBusyShare * fewest, ceiling);
    double restingRounds = Math.max(0, fewest / chunks - 1);
    restMillis =
        (long) Math.min(restingRounds * Math.min(waitedMillis, aimMillis), LONGEST_REST_MILLIS);
    LOG.debug(
        "a chunk among {} waited {} ms, for an aim of {} and a lag of {}; {} may be on their way",
        (long) among,
        (long) waitedMillis,
        (long) aimMillis,
        lagMillis,
        (long) chunks);
  }

  private void grow(double waitedMillis, double aimMillis, double among) {
    // One short wait may have met a lull.
    double usualMillis = Math.clamp(roundMillis, Math.max(1, waitedMillis), aimMillis);
    double ratio = aimMillis / usualMillis;
    // On a long way that ratio is small, though the chunks may cause none of the wait.
    double room = (aimMillis - usualMillis) / (TAPER * share * addedLagMillis);
    double factor = Math.min(Math.clamp(1 + room, ratio, MOST_OVERSHOOT * ratio), LARGEST_FACTOR);
    if (room < 1 || chunks < fewest) {
      // Shards that all take the same room at once overshoot it together.
      factor = Math.sqrt(factor);
    } else {
      factor = Math.max(factor, factorOfLongRound(usualMillis, aimMillis));
    }
    chunks = Math.max(chunks, Math.min(step(chunks, factor), factor * among));
  }

  /**
   * Doubling in rounds of seconds takes as long as many a whole copy. Most of such a round is the
   * commits' fixed steps, so the factor is that by which the rest of the wait can grow.
   */
  private double factorOfLongRound(double usualMillis, double aimMillis) {
    double fixedMillis = Way.fixedMillis(usualMillis, commitMillis);
    return Math.min(
        (aimMillis - fixedMillis) / (usualMillis - fixedMillis),
        Math.min(Math.pow(LARGEST_FACTOR, usualMillis / 1000), LARGEST_FACTOR_OF_LONG_ROUND));
  }

  private void shrink(double ratio, double among) {
    // A shard that rests hears of the queue seldom, and so must answer more.
    double factor = chunks <= fewest ? ratio * ratio : ratio;
    // One long wait, as after an outage, must not begin a long rest.
    double least = Math.max(Math.max(factor, SMALLEST_FACTOR) * among, Math.min(among, fewest) / 2);
    chunks = Math.min(chunks, Math.max(step(Math.min(chunks, among), factor), least));
  }

  /** One chunk's part of multiplying the allowance by the factor in a round. */
  private double step(double from, double factor) {
    return from + (factor - 1) * Math.min(1, from / fewest);
  }

  private double usedAt(long millis) {
    Map.Entry<Long, Double> then = used.floorEntry(millis);
    return used.isEmpty() ? chunks : requireNonNullElse(then, used.firstEntry()).getValue();
  }
}
