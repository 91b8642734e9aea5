package dev.tidemark.simulator;

import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Outlet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The simulated topics that are denied, or that find some records too large, each for a while. */
final class Refusals {
  /** What each record weighs. The largest take a transaction each to drain. */
  final long recordBytes;

  private final World world;
  private final Map<String, Long> deniedUntil = new HashMap<>();
  private final Map<String, Long> limitedUntil = new HashMap<>();

  Refusals(World world) {
    this.world = world;
    recordBytes = world.pick(List.of(100L, 100L, 100_000L, 30_000_000L));
  }

  void begin(String topic, long untilMillis) {
    (world.chance(0.5) ? deniedUntil : limitedUntil).put(topic, untilMillis);
  }

  boolean takesAll(Destination to) {
    return !denies(to) && world.now() >= limitedUntil.getOrDefault(to.topic(), 0L);
  }

  boolean denies(Destination to) {
    return world.now() < deniedUntil.getOrDefault(to.topic(), 0L);
  }

  Optional<Outlet.Refusal> of(Outlet.Item<Oracle.Sent> item) {
    Destination to = item.track().to();
    if (denies(to)) {
      return Optional.of(new Outlet.Refusal("denied", true));
    }
    return world.now() < limitedUntil.getOrDefault(to.topic(), 0L)
            && item.record().row().seq() % 7 == 0
        ? Optional.of(new Outlet.Refusal("too large", false))
        : Optional.empty();
  }
}
