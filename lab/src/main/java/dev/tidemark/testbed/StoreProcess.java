package dev.tidemark.testbed;

import dev.tidemark.load.Database;
import dev.tidemark.load.LoadException;
import dev.tidemark.local.JavaProcess;
import dev.tidemark.local.Ports;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** The store, in a child process. */
public final class StoreProcess implements SourceServer {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final String address = Ports.freeAddress();
  private final JavaProcess process;

  public StoreProcess(Path directory) {
    process =
        JavaProcess.tidemark(
            directory.resolve("store.log"),
            List.of("-XX:-UsePerfData"),
            "store",
            "--dir",
            directory.resolve("store").toString(),
            "--listen",
            address);
    long deadline = System.nanoTime() + START_TIMEOUT.toNanos();
    while (!answers()) {
      if (!process.isAlive() || System.nanoTime() - deadline > 0) {
        process.kill();
        throw new IllegalStateException("the store did not start: " + process.lastWords());
      }
      LockSupport.parkNanos(50_000_000);
    }
  }

  @Override
  public String url() {
    return "store://" + address;
  }

  @Override
  public Optional<ProcessHandle> process() {
    return ProcessHandle.of(process.pid());
  }

  @Override
  public void close() {
    process.kill();
  }

  private boolean answers() {
    try {
      Database.at(url()).connect().close();
      return true;
    } catch (LoadException notYet) {
      return false;
    }
  }
}
