package dev.tidemark.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.testing.Programs;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How much waits between the thread that reads and the one that writes. */
class ParcelQueueTest {
  private static final Parcel PARCEL = new Parcel(List.of(), null, null);

  @Test
  void aParcelAboveTheLimitWaitsUntilTheQueueIsEmptyAndThenPasses() throws InterruptedException {
    ParcelQueue queue = new ParcelQueue(100);
    queue.put(PARCEL, 1);
    Thread reader =
        Thread.ofPlatform()
            .start(() -> {
              try {
                queue.put(PARCEL, 1_000);
              } catch (InterruptedException e) {
                throw new IllegalStateException(e);
              }
            });
    Programs.await("it waits for room", () -> reader.getState() == Thread.State.WAITING);

    assertThat(queue.poll(Duration.ZERO)).isPresent();
    reader.join();
    assertThat(queue.poll(Duration.ZERO)).isPresent();
  }
}
