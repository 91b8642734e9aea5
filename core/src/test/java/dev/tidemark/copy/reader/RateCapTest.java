package dev.tidemark.copy.reader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class RateCapTest {
  @Test
  void threadsShareOneRate() {
    RateCap cap = new RateCap(() -> 10_000_000);
    long startNanos = System.nanoTime();
    assertThat(cap.rate().capped()).isFalse();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int thread = 0; thread < 4; thread++) {
        LongConsumer reader = cap.newReader();
        threads.execute(() -> {
          for (int batch = 0; batch < 20; batch++) {
            reader.accept(62_500);
          }
        });
      }
    }
    assertThat(System.nanoTime() - startNanos).isGreaterThan(490_000_000);
  }

  @Test
  void aDebtHoldsUpOnlyItsOwnReaderAndEndsWithTheCap() {
    AtomicLong rate = new AtomicLong(1_000_000);
    RateCap cap = new RateCap(rate::get);
    Pace large = cap.newPace();
    Pace small = cap.newPace();
    large.spend(1L << 40);
    small.spend(10_000);
    assertThat(large.isPaid()).isFalse();
    assertThat(small.isPaid()).isTrue();
    assertThat(small.affords(1_000_000)).isFalse();

    rate.set(0);
    assertThat(large.isPaid()).isTrue();
    rate.set(1_000_000);
    assertThat(large.isPaid()).isTrue();
  }

  @Test
  void aBurstIsReportedAtTheRateAtWhichItIsPaidFor() {
    RateCap cap = new RateCap(() -> 10_000_000);
    cap.newReader().accept(5_000_000);
    cap.newPace().spend(1L << 40);
    assertThat(cap.rate().bytesPerSecond()).isBetween(1L, 10_100_000L);
  }
}
