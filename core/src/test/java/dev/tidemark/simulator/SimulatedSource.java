package dev.tidemark.simulator;

import dev.tidemark.Fixtures;
import dev.tidemark.model.chunk.Pages;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.Session;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceAdmin;
import dev.tidemark.source.Timeline;
import dev.tidemark.source.gate.Gates;
import dev.tidemark.source.gate.LogGates;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The simulated source, as one host reaches it. */
record SimulatedSource(Database database, Host host, Gates gates) implements Source {
  SimulatedSource(Database database, Host host) {
    this(database, host, Fixtures.noGates());
  }

  @Override
  public String address() {
    return "simulated";
  }

  @Override
  public Session connect(String owner) {
    return new SimulatedSession(database, gates, new Connection(database, host, owner));
  }

  @Override
  public LogTail tail(String owner) {
    return new Tail(database, gates, new Connection(database, host, owner));
  }

  @Override
  public SourceAdmin admin() {
    throw new UnsupportedOperationException("the simulator runs no commands");
  }

  private static final class Tail implements LogTail {
    private final Database database;
    private final Connection connection;
    private final String identity;
    private final long start;
    private final long confirmedBefore;
    private final long catalogReach;
    private final long notedBase;
    private final long end;
    private final long boot;
    private final Timeline timeline;
    private final LogGates gates;
    private long delivered;
    private long keptRevision = -1;

    Tail(Database database, Gates all, Connection connection) {
      this.database = database;
      this.connection = connection;
      List.copyOf(database.connections).stream().filter(c -> c.tailing).forEach(Connection::kill);
      connection.tailing = true;
      confirmedBefore = database.confirmedByTail;
      connection.host.foundNoSlot = confirmedBefore == 0 && database.expiredMicros >= 0;
      if (confirmedBefore == 0 && database.crashes > 0) {
        database.doubt();
      }
      database.confirmedByTail = database.confirmed < 0 ? 0 : confirmedBefore;
      database.confirmed = database.confirmed < 0 ? database.pos : database.confirmed;
      identity = database.identity;
      catalogReach = database.catalogReach;
      notedBase = database.seqBase;
      start = database.confirmed;
      end = database.pos;
      boot = 1L + database.crashes;
      timeline = database.timeline;
      gates = all.inLog(boot);
      delivered = start;
    }

    @Override
    public LogGates gates() {
      return gates;
    }

    @Override
    public long boot() {
      return boot;
    }

    @Override
    public Timeline timeline() {
      return timeline;
    }

    @Override
    public String identity() {
      return identity;
    }

    @Override
    public long start() {
      return start;
    }

    @Override
    public long confirmedBefore() {
      return confirmedBefore;
    }

    @Override
    public long confirmedAtLeast() {
      return Math.max(confirmedBefore, database.notedPos);
    }

    @Override
    public boolean predates(long seqBase) {
      return notedBase < seqBase;
    }

    @Override
    public long catalogReach() {
      return catalogReach;
    }

    @Override
    public boolean keepCatalogReach(LongSupplier reach) {
      if (keptRevision != gates.revision()) {
        long present = reach.getAsLong();
        connection.check();
        database.catalogReach = Math.max(database.catalogReach, present);
      }
      keptRevision = gates.revision();
      return true;
    }

    @Override
    public long end() {
      return end;
    }

    @Override
    public void growTowards(long pos) {
      database.pos = Math.max(database.pos, pos);
    }

    /** What has arrived is delivered even if the connection has ended since. */
    @Override
    public void poll(LogListener listener, int waitMillis) {
      database.changed.await(
          () -> connection.isKilled() || database.log.higherKey(delivered) != null, waitMillis);
      connection.check();
      List<Database.Commit> arrived =
          database.log.tailMap(delivered, false).values().stream().limit(20).toList();
      database.world.sleep(database.world.latency());
      for (Database.Commit commit : arrived) {
        gates.logged(arrived.getLast().pos() + 1);
        gates.begin(commit.pos());
        List<Consumer<LogListener>> entries =
            commit.entries().stream()
                .map(entry ->
                    entry instanceof Columns.Gated gated ? gated.through().apply(gates) : entry)
                .toList();
        var _ = gates.commit();
        listener.begin(commit.pos(), commit.txid(), commit.micros());
        entries.forEach(entry -> entry.accept(listener));
        listener.commit();
        delivered = commit.pos();
      }
    }

    @Override
    public boolean hasToldPages() {
      return !database.pages.askedFor.isEmpty();
    }

    @Override
    public List<Pages> pages(List<Long> addresses) {
      if (database.world.stormy || !database.world.hasTinyBatches) {
        return connection.call(() -> lookUp(addresses));
      }
      // With batches of one row, a round trip for each makes the relay slower than the application.
      connection.check();
      return lookUp(addresses);
    }

    private List<Pages> lookUp(List<Long> addresses) {
      database.noteLookUp();
      return addresses.stream().map(database.pages::at).toList();
    }

    @Override
    public void requireLatest() {
      connection.check();
    }

    @Override
    public void confirm(long pos) {
      connection.check();
      database.confirmedByTail = pos > database.confirmed ? pos : database.confirmedByTail;
      database.confirmed = Math.max(database.confirmed, pos);
      database.log.headMap(Math.min(database.confirmed, database.savedSlot), true).clear();
    }

    @Override
    public void close() {
      connection.kill();
    }
  }
}
