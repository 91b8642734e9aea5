package dev.tidemark.simulator;

import dev.tidemark.bytes.Slice;
import dev.tidemark.follow.journal.Batch;
import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.follow.journal.JournalWriter;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Appends land in order within a shard. One may be lost while later ones land, leaving a hole. */
final class SimulatedJournalWriter implements JournalWriter {
  private final Broker broker;
  private final Host host;
  private final long[] landsAt;
  private final TreeSet<Long> inFlight = new TreeSet<>();
  private long appends;
  private long failsAt = Long.MAX_VALUE;

  /** The shards whose appends neither land nor fail. */
  IntPredicate stalled = _ -> false;

  SimulatedJournalWriter(Broker broker, Host host) {
    this.broker = broker;
    this.host = host;
    host.foundNoHead = false;
    landsAt = new long[broker.shardCounts(host).journaled()];
  }

  @Override
  public int shards() {
    return landsAt.length;
  }

  @Override
  public Stream<Slice> newestFirst(int shard) {
    Partition<byte[]> journal = broker.shards.get(shard).journal;
    long[] offset = {Long.MAX_VALUE};
    Supplier<Optional<byte[]>> earlier =
        () -> {
          host.foundNoHead |= broker.oracle.excuses.stops.lacksItsHead(shard);
          offset[0] = Math.min(offset[0], journal.end()) - 1;
          return journal.get(offset[0]);
        };
    return Stream.generate(() -> broker.call(host, earlier))
        .takeWhile(Optional::isPresent)
        .map(batch -> Slice.of(batch.orElseThrow()));
  }

  @Override
  public void append(int shard, byte[] batch) {
    World world = broker.world;
    long number = appends++;
    inFlight.add(number);
    if (stalled.test(shard)) {
      return;
    }
    landsAt[shard] = Math.max(landsAt[shard], world.now() + world.latency());
    world.after(
        landsAt[shard] - world.now(),
        () -> {
          if (broker.reachable(host) && !world.glitch()) {
            Partition<byte[]> journal = broker.shards.get(shard).journal;
            Batch landed = BatchParser.parse(Slice.of(batch));
            broker.oracle.excuses.journaled(shard, landed);
            if (World.TRACE) {
              world.trace(List.of("batch", shard, landed.from(), landed.to(), landed.lineage()));
            }
            Secrets.checkJournaled(landed);
            Growing.checkJournaled(broker, landed);
            broker.oracle.laneFunctions().journaled(landed);
            broker.judge.journaled(shard, landed);
            journal.append(batch);
            broker.journaled.fire();
            inFlight.remove(number);
          } else {
            world.count("append lost");
            failsAt = Math.min(failsAt, world.now() + world.random.nextInt(300));
          }
        });
  }

  @Override
  public boolean hasBacklog() {
    return inFlight.size() >= 4;
  }

  @Override
  public long durable() {
    if (broker.world.now() >= failsAt) {
      throw new Broker.Unreachable("an append failed");
    }
    return inFlight.isEmpty() ? appends : inFlight.first();
  }

  @Override
  public void awaitDurable() {
    while (durable() < appends) {
      broker.world.sleep(2);
    }
  }

  @Override
  public void close() {}
}
