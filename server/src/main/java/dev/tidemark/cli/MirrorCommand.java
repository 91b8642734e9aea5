package dev.tidemark.cli;

import dev.tidemark.config.Addresses;
import dev.tidemark.config.Config;
import dev.tidemark.kafka.Pipeline;
import dev.tidemark.mirror.Mirror;
import dev.tidemark.mirror.MirrorOptions;
import dev.tidemark.status.MirrorReport;
import dev.tidemark.status.StatusServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "mirror",
    description = "Keeps exact copies of the tables in another PostgreSQL database.")
final class MirrorCommand implements Callable<Integer> {
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);

  @Mixin private Terminal terminal;
  @Mixin private ConfigOption configOption;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "URL",
      description = "As postgresql://user@host:5432/database. PGPASSWORD may hold the password.")
  private String url;

  @Option(
      names = "--keep-dropped",
      description = "Keep the rows of the tables and partitions that the source drops.")
  private boolean keepsDropped;

  @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Serve /metrics there.")
  private @Nullable String listen;

  @Parameters(
      paramLabel = "TABLE",
      description = "As schema.table. A partitioned table stands for its partitions. Default: all.")
  private List<String> tables = new ArrayList<>();

  @Override
  public Integer call() throws InterruptedException {
    Config config = configOption.loadRunning();
    MirrorTarget to = MirrorTarget.of("--to", url, config);
    List<String> names =
        tables.stream().map(name -> name.contains(".") ? name : "public." + name).toList();
    Map<String, Object> kafka;
    try (Pipeline pipeline = Pipeline.open(config)) {
      kafka = pipeline.clientProperties();
    }
    Mirror mirror =
        new Mirror(
            new MirrorOptions(
                config.name(), kafka, to.sourceSchema(), to.target(), names, keepsDropped),
            terminal::complain);
    MirrorReport report = new MirrorReport(config.name(), mirror::progress);
    try (StatusServer server =
            listen == null
                ? null
                : new StatusServer(Addresses.parse("--listen", listen), "--listen");
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      if (server != null) {
        server.serveMetrics(report::metrics);
        terminal.say("Metrics are at " + server.url() + "metrics");
      }
      long millis = REPORT_INTERVAL.toMillis();
      var _ =
          timer.scheduleAtFixedRate(
              () -> report.news().ifPresent(terminal::say), millis, millis, TimeUnit.MILLISECONDS);
      mirror.run();
    }
    return 0;
  }
}
