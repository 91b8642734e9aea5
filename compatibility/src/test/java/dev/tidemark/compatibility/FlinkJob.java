package dev.tidemark.compatibility;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.CloseableIterator;

/** A streaming Flink SQL query on a cluster in this JVM, and its result so far. */
final class FlinkJob implements AutoCloseable {
  private final Map<String, Integer> rows = new ConcurrentHashMap<>();
  private final CloseableIterator<Row> changelog;
  private volatile RuntimeException failure;

  FlinkJob(List<String> definitions, String query) {
    this(Map.of(), definitions, query);
  }

  FlinkJob(Map<String, String> settings, List<String> definitions, String query) {
    TableEnvironment flink =
        TableEnvironment.create(
            Configuration.fromMap(
                Map.of(
                    "parallelism.default", "2",
                    "table.local-time-zone", "UTC",
                    "restart-strategy.type", "none",
                    "rest.address", "127.0.0.1",
                    "rest.bind-address", "127.0.0.1",
                    "rest.bind-port", "0",
                    "jobmanager.bind-host", "127.0.0.1",
                    "taskmanager.bind-host", "127.0.0.1",
                    "taskmanager.host", "127.0.0.1")));
    settings.forEach(flink.getConfig()::set);
    definitions.forEach(flink::executeSql);
    changelog = flink.executeSql(query).collect();
    Thread.ofPlatform().daemon().start(this::fold);
  }

  /** What a script's SET statements say, which only Flink's command line can run. */
  static Map<String, String> settingsIn(String script) {
    return Pattern.compile("SET '(.*)' = '(.*)';")
        .matcher(script)
        .results()
        .collect(Collectors.toMap(setting -> setting.group(1), setting -> setting.group(2)));
  }

  /** Each row with bars between its fields. */
  List<String> result() {
    if (failure != null) {
      throw new AssertionError("the Flink job failed", failure);
    }
    return rows.entrySet().stream()
        .map(row -> row.getValue() == 1 ? row.getKey() : row.toString())
        .sorted()
        .toList();
  }

  private void fold() {
    try {
      changelog.forEachRemaining(row -> {
        boolean adds = row.getKind() == RowKind.INSERT || row.getKind() == RowKind.UPDATE_AFTER;
        String fields =
            IntStream.range(0, row.getArity())
                .mapToObj(index -> String.valueOf(row.getField(index)))
                .collect(Collectors.joining("|"));
        rows.merge(fields, adds ? 1 : -1, (one, other) -> one + other == 0 ? null : one + other);
      });
    } catch (RuntimeException e) {
      failure = e;
    }
  }

  @Override
  public void close() throws Exception {
    changelog.close();
  }
}
