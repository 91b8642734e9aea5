package dev.tidemark.simulator;

import dev.tidemark.source.SourceException;
import java.util.function.Supplier;

/** A simulated connection to the source. A call may fail before or after it takes effect. */
final class Connection {
  final Host host;
  final String owner;
  boolean tailing;

  /** Until then a call neither returns nor fails, though its node goes on reporting. */
  long hungUntil;

  /** When its last call ended. */
  long usedMillis;

  /** The relation whose snapshot it holds, and the id under which that is shared. */
  long reading;

  boolean hasJustOpenedAWindow;

  SimulatedSnapshot snapshot;

  final Database database;
  private boolean killed;

  Connection(Database database, Host host, String owner) {
    this.database = database;
    this.host = host;
    this.owner = owner;
    travel();
    database.connections.add(this);
  }

  <T> T call(Supplier<T> effect) {
    SimulatedSnapshot open = snapshot;
    if (open != null) {
      open.age.check(open.isShared);
    }
    try {
      travel();
      T result = effect.get();
      travel();
      return result;
    } finally {
      usedMillis = database.world.now();
    }
  }

  void check() {
    World world = database.world;
    if (host.dead) {
      throw new World.Killed();
    }
    long now = world.now();
    if (killed || now < database.downUntil || now < host.cutFromSourceUntil || world.glitch()) {
      kill();
      throw new SourceException("the connection is lost");
    }
  }

  void kill() {
    killed = true;
    database.connections.remove(this);
    database.changed.fire();
  }

  boolean isKilled() {
    return killed;
  }

  private void travel() {
    World world = database.world;
    world.sleep(world.latency());
    if (hungUntil > world.now()) {
      database.changed.await(() -> killed, hungUntil - world.now());
    }
    check();
  }
}
