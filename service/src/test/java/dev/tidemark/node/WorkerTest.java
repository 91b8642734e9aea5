package dev.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.node.Worker.Role;
import dev.tidemark.node.Worker.Run;
import dev.tidemark.source.SourceException;
import dev.tidemark.testing.Programs;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WorkerTest {
  private final List<String> events = new CopyOnWriteArrayList<>();
  private final AtomicBoolean leased = new AtomicBoolean(true);
  private final CompletableFuture<Throwable> bug = new CompletableFuture<>();

  private Worker start(String name, @Nullable Worker predecessor, Runnable step) {
    Supplier<Run> start =
        () -> {
          events.add("open " + name);
          return new Run(_ -> step.run(), () -> events.add("close " + name));
        };
    return new Worker(new Role(name, 1, leased::get, start, () -> {}), predecessor, bug::complete);
  }

  private static void stop(Worker worker) {
    worker.stop();
    Programs.await("the worker ends", worker::ended);
  }

  @Test
  void aPassingFailureStartsTheRoleOverAndIsReportedIfItRepeats() {
    AtomicInteger steps = new AtomicInteger();
    Worker worker =
        start(
            "a",
            null,
            () -> {
              if (steps.incrementAndGet() <= 2) {
                throw new SourceException("gone");
              }
            });
    Programs.await("the third attempt works", () -> steps.get() > 2);
    stop(worker);
    assertThat(events)
        .containsExactly("open a", "close a", "open a", "close a", "open a", "close a");
    assertThat(worker.error()).isEqualTo("a: gone");
    assertThat(bug).isNotDone();
  }

  @Test
  void oneFailureOfTheSourceAfterSomeOfKafkaCountsAsTheFirstOfItsKind() {
    AtomicInteger steps = new AtomicInteger();
    Worker worker =
        start(
            "a",
            null,
            () -> {
              if (steps.incrementAndGet() <= 3) {
                throw new PipelineException("the catalog is lost");
              }
              leased.set(false);
              throw new SourceException("idle for too long");
            });
    Programs.await("it has failed four times", () -> events.size() == 8);
    Programs.await("that is noted", () -> worker.trouble().failures() == 4);
    stop(worker);
    assertThat(worker.trouble().alike()).isOne();
  }

  @Test
  void aRoleDoesNotStartOverWithoutALease() {
    Worker worker =
        start(
            "a",
            null,
            () -> {
              leased.set(false);
              throw new PipelineException("fenced");
            });
    Programs.await("it fails", () -> worker.trouble() != null);
    LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
    stop(worker);
    assertThat(events).containsExactly("open a", "close a");
  }

  @Test
  void aRetiringRoleOutlastsItsClusterStateAndEndsWithItsFirstFailure() {
    AtomicBoolean evicted = new AtomicBoolean();
    AtomicInteger steps = new AtomicInteger();
    Run run =
        new Run(
            _ -> {
              steps.incrementAndGet();
              if (evicted.get()) {
                throw new SourceException("evicted");
              }
            },
            () -> events.add("close"));
    Workers workers = new Workers(bug::complete);
    workers.employ(List.of(new Role("a", 1, leased::get, () -> run, () -> events.add("abort"))));
    Programs.await("it works", () -> steps.get() > 0);
    Worker worker = workers.worker("a").orElseThrow();
    worker.retire();
    workers.employ(List.of());
    int before = steps.get();
    Programs.await("it works on", () -> steps.get() > before + 2);
    evicted.set(true);
    Programs.await("it ends", worker::ended);
    assertThat(events).containsExactly("close");
    assertThat(worker.trouble()).isNull();
  }

  @Test
  void anyOtherExceptionIsABug() {
    RuntimeException failure = new IllegalStateException();
    start(
        "a",
        null,
        () -> {
          throw failure;
        });
    assertThat(bug.join()).isSameAs(failure);
    assertThat(events).containsExactly("open a", "close a");
  }

  @Test
  void aSuccessorWaitsForItsPredecessorsLastStep() {
    CompletableFuture<Void> stepping = new CompletableFuture<>();
    CompletableFuture<Void> slowStep = new CompletableFuture<>();
    Worker first =
        start(
            "a",
            null,
            () -> {
              stepping.complete(null);
              slowStep.join();
            });
    stepping.join();
    first.stop();
    Worker second = start("b", first, () -> {});
    LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
    slowStep.complete(null);
    Programs.await("the successor starts", () -> events.contains("open b"));
    stop(second);
    assertThat(events).containsExactly("open a", "close a", "open b", "close b");
  }
}
