package dev.tidemark.source.postgres.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.source.SourceException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostPollTest {
  private final BlockingQueue<Integer> discarded = new LinkedBlockingQueue<>();
  private final CompletableFuture<Integer> silent = new CompletableFuture<>();

  @Test
  void passesOnABugInsteadOfWaiting() {
    RuntimeException bug = new IllegalStateException("a bug");

    assertThatThrownBy(() -> best(List.of(silent::join, failing(bug)))).hasCause(bug);
  }

  @Test
  void asksAgainWhileAHostIsSilentAndDiscardsALateAnswer() throws InterruptedException {
    AtomicInteger asked = new AtomicInteger();
    Supplier<Integer> promoted =
        () -> asked.getAndIncrement() == 0 ? failing(new SourceException("a standby")).get() : 2;

    assertThat(best(List.of(silent::join, promoted))).isEqualTo(2);

    silent.complete(3);
    assertThat(discarded.take()).isEqualTo(3);
    assertThat(discarded).isEmpty();
  }

  @Test
  void givesEveryRefusalInTheOrderOfTheHosts() {
    List<Supplier<Integer>> hosts =
        List.of(
            failing(new SourceException("down")), failing(SourceException.crowded("full", null)));

    assertThatThrownBy(() -> best(hosts))
        .hasMessageEndingWith("down; full")
        .isInstanceOfSatisfying(SourceException.class, e -> assertThat(e.isCrowded()).isTrue());
  }

  private int best(List<Supplier<Integer>> hosts) {
    return new HostPoll<>(hosts, discarded::add).best(Comparator.naturalOrder());
  }

  private static Supplier<Integer> failing(RuntimeException failure) {
    return () -> {
      throw failure;
    };
  }
}
