package dev.tidemark.copy.reader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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
}
