package dev.tidemark.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.time.Duration;

/**
 * Makes PostgreSQL slow to answer the reads of a scan. A cap on reading cannot stretch the scan of
 * a keyless table, as that would only hold its snapshot for longer.
 */
public final class SlowScans {
  private volatile double megabytesPerSecond;

  /** The rate is for each connection that the nodes make from now on. */
  public SlowScans(Rig rig, double megabytesPerSecond) {
    this.megabytesPerSecond = megabytesPerSecond;
    rig.nodes().forEach(node -> node.toSource().watch(Connection::new));
  }

  public void lift() {
    megabytesPerSecond = Double.POSITIVE_INFINITY;
  }

  private final class Connection implements TcpProxy.Watcher {
    private volatile boolean scanning;

    @Override
    public void passing(boolean request, byte[] bytes, int length) throws InterruptedException {
      if (request) {
        scanning = new String(bytes, 0, length, ISO_8859_1).contains("ctid >=");
      } else if (scanning) {
        Thread.sleep(Duration.ofNanos((long) (length * 1e9 / (megabytesPerSecond * (1 << 20)))));
      }
    }
  }
}
