package dev.tidemark.node;

import dev.tidemark.node.Worker.Role;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The workers of a node, by role. For the control thread. */
final class Workers {
  private final Consumer<Throwable> onBug;

  /** Stopped workers stay until they have ended, so that successors can wait for them. */
  private final Map<String, Worker> workers = new TreeMap<>();

  Workers(Consumer<Throwable> onBug) {
    this.onBug = onBug;
  }

  /** Starts the roles that are not running, and stops all others but those that retire. */
  void employ(List<Role> roles) {
    Set<String> names = new HashSet<>();
    for (Role role : roles) {
      names.add(role.name());
      if (worker(role.name()).isEmpty()) {
        workers.put(role.name(), new Worker(role, workers.get(role.name()), onBug));
      }
    }
    workers.forEach((name, worker) -> {
      if (!names.contains(name) && !worker.retiring()) {
        dismiss(name);
      }
    });
  }

  void dismiss(String role) {
    worker(role).ifPresent(Worker::stop);
  }

  /** The worker that holds the role now. */
  Optional<Worker> worker(String role) {
    return Optional.ofNullable(workers.get(role)).filter(worker -> !worker.stopped());
  }

  List<Worker> atWork() {
    return workers.values().stream().filter(worker -> !worker.stopped()).toList();
  }

  /** Whether every worker has ended. */
  boolean isEmpty() {
    workers.values().removeIf(Worker::ended);
    return workers.isEmpty();
  }
}
