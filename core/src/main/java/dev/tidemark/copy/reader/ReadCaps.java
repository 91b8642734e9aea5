package dev.tidemark.copy.reader;

import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.ReadRate;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * A node's caps on reading: one on all its reads, and one for each server. Safe to share between
 * threads.
 */
public final class ReadCaps {
  private volatile long allPerReader;
  private volatile Map<String, Long> serverPerReader = Map.of();
  private volatile int readers;
  private final RateCap all = new RateCap(() -> allPerReader * readers);
  private final Map<String, RateCap> servers = new ConcurrentHashMap<>();

  public void assign(Assignment assignment, int readerCount) {
    // A reader that has been taken away may still be reading.
    readers = Math.max(1, readerCount);
    allPerReader = assignment.readBytesPerSecond();
    serverPerReader = assignment.serverBytesPerSecond();
  }

  /** Ends every wait. */
  public void lift() {
    allPerReader = 0;
    serverPerReader = Map.of();
  }

  /** For a reader whose latest read was from {@code server}. */
  Pace newPace(Supplier<String> server) {
    Pace ofAll = all.newPace();
    Map<String, Pace> ofServers = new HashMap<>();
    Supplier<Pace> ofServer =
        () -> ofServers.computeIfAbsent(server.get(), name -> of(name).newPace());
    return new Pace() {
      @Override
      public void spend(long bytes) {
        ofAll.spend(bytes);
        ofServer.get().spend(bytes);
      }

      @Override
      public boolean affords(long bytes) {
        // Both are asked, as asking is what pays.
        boolean byServer = ofServer.get().affords(bytes);
        return ofAll.affords(bytes) && byServer;
      }
    };
  }

  public ReadRate rate() {
    return all.rate();
  }

  public Map<String, ReadRate> serverRates() {
    Map<String, ReadRate> rates = new TreeMap<>();
    servers.forEach((server, cap) -> rates.put(server, cap.rate()));
    return rates;
  }

  private RateCap of(String server) {
    return servers.computeIfAbsent(
        server, _ -> new RateCap(() -> serverPerReader.getOrDefault(server, 0L) * readers));
  }
}
