package dev.tidemark.store.server;

import java.io.IOException;
import java.util.function.Consumer;

/** A thread that repeats a step. It is never interrupted, as that would close the log's files. */
final class Worker implements AutoCloseable {
  /** A slice of work that returns soon. */
  interface Step {
    void run() throws IOException, InterruptedException;
  }

  private final Thread thread;
  private volatile boolean stopped;

  Worker(String name, Consumer<Throwable> onFailure, Step step) {
    thread =
        Thread.ofPlatform()
            .daemon()
            .name(name)
            .start(() -> {
              try {
                while (!stopped) {
                  step.run();
                }
              } catch (IOException | InterruptedException | RuntimeException | Error e) {
                if (!stopped) {
                  onFailure.accept(e);
                }
              }
            });
  }

  /** Lets the current step be the last, and excuses its failure. */
  void stop() {
    stopped = true;
  }

  @Override
  public void close() {
    stop();
    join(thread);
  }

  /** Native memory is freed next, so not even an interrupt may cut this short. */
  static void join(Thread thread) {
    boolean interrupted = false;
    while (thread.isAlive()) {
      try {
        thread.join();
      } catch (InterruptedException _) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
