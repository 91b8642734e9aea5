package dev.tidemark.bench;

import dev.tidemark.config.Config;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.kafka.Pipeline;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Times every change of a pipeline that runs elsewhere, for a while. Its arguments are the config
 * file, the seconds to measure, and the seconds to wait afterwards for late changes. This machine's
 * clock must agree with the source's.
 */
public final class LagBenchmark {
  private static final int CONSUMERS = 4;
  private static final Duration WARM_UP = Duration.ofSeconds(8);

  private LagBenchmark() {}

  public static void main(String[] arguments) throws InterruptedException {
    try (Pipeline pipeline = Pipeline.open(Config.load(Path.of(arguments[0])));
        LagProbe probe =
            new LagProbe(
                pipeline,
                pipeline.catalog().routes().stream().map(Catalog.Route::placement).toList(),
                CONSUMERS)) {
      Thread.sleep(WARM_UP);
      probe.begin();
      System.out.println("measuring");
      Thread.sleep(Duration.ofSeconds(Long.parseLong(arguments[1])));
      probe.end();
      Thread.sleep(Duration.ofSeconds(Long.parseLong(arguments[2])));
      System.out.println(probe.finish());
    }
  }
}
