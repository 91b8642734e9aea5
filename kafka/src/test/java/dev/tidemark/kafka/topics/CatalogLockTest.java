package dev.tidemark.kafka.topics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.failure.Polling;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The fold here is the number of the latest catch-up, and each waits for a permit. */
@Timeout(60)
class CatalogLockTest {
  private final Semaphore permits = new Semaphore(0);
  private final AtomicInteger fold = new AtomicInteger();
  private volatile int failing;
  private final CatalogLock lock =
      new CatalogLock(() -> {
        int number = fold.incrementAndGet();
        permits.acquireUninterruptibly();
        if (number == failing) {
          throw new IllegalStateException("the log is lost");
        }
      });

  @Test
  void callersWhoAskDuringACatchUpShareTheNextOne() throws Exception {
    Future<Integer> first = waitingRead();
    List<Future<Integer>> later = Stream.generate(this::waitingRead).limit(16).toList();
    permits.release(100);

    assertThat(first.get()).isEqualTo(1);
    for (Future<Integer> read : later) {
      assertThat(read.get()).isEqualTo(2);
    }
    assertThat(lock.read(fold::get)).isEqualTo(3);
  }

  @Test
  void aCatchUpThatFailedServesNobody() throws Exception {
    failing = 2;
    var _ = waitingRead();
    Future<Integer> second = waitingRead();
    Future<Integer> third = waitingRead();
    permits.release(100);

    assertThatThrownBy(second::get).hasRootCauseMessage("the log is lost");
    assertThat(third.get()).isEqualTo(3);
  }

  @Test
  void aFoldThatOtherWorkHasTouchedIsCaughtUpAgain() throws Exception {
    var _ = waitingRead();
    var _ = waitingRead();
    var _ = waiting(() -> lock.get(() -> 0));
    Future<Integer> last = waitingRead();
    permits.release(100);

    assertThat(last.get()).isEqualTo(3);
  }

  private Future<Integer> waitingRead() {
    return waiting(() -> lock.read(fold::get));
  }

  private static Future<Integer> waiting(Callable<Integer> call) {
    FutureTask<Integer> task = new FutureTask<>(call);
    Thread thread = Thread.ofPlatform().daemon().start(task);
    assertThat(
            Polling.until(
                Duration.ofSeconds(30),
                Duration.ofMillis(1),
                () -> thread.getState() == Thread.State.WAITING))
        .isTrue();
    return task;
  }
}
