package dev.tidemark.bench.trial;

import dev.tidemark.config.Config;
import java.util.function.Consumer;

/** Where a trial's source, brokers and nodes run. Asking about a dead process throws. */
public sealed interface Machines extends AutoCloseable permits OneMachine, GivenMachines {
  Config config();

  /** Gives the source its own cores, if it is to have any and shares a machine. */
  default void separate() {}

  /** Returns once every node's process runs. */
  void startNodes(Consumer<String> log);

  Usage source();

  Usage brokers();

  Usage nodes();

  /** The run was exact, so its logs are of no more use. */
  default void succeed() {}

  @Override
  default void close() {}
}
