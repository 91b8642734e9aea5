package dev.tidemark.source;

/**
 * One connection to a standby, which tells how it bears being read. For one thread. Any call may
 * throw {@link SourceException}.
 */
public interface StandbyWatch extends AutoCloseable {
  /** For how long the oldest log that it has received and not yet replayed has waited. */
  long replayLagMicros();

  /** The number of the application's connections that are at work there. */
  int working();

  @Override
  void close();
}
