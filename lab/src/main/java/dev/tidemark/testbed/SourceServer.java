package dev.tidemark.testbed;

import java.util.Optional;

/** The database of a run. */
public interface SourceServer extends AutoCloseable {
  /** The value for {@code source.url}. */
  String url();

  /** Its main process, if the run started it. */
  Optional<ProcessHandle> process();

  /** Stops what the run started, with no care for the data. */
  @Override
  void close();

  /** A database that someone else runs. */
  record External(String url) implements SourceServer {
    @Override
    public Optional<ProcessHandle> process() {
      return Optional.empty();
    }

    @Override
    public void close() {}

    /** Leaves out the URL, which may hold a password. */
    @Override
    public String toString() {
      return "an external source";
    }
  }
}
