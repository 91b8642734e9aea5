package dev.tidemark.audit;

import dev.tidemark.checker.Checker;
import dev.tidemark.checker.Pipeline;
import dev.tidemark.checker.evidence.Causes;
import dev.tidemark.checker.source.PostgresLog;
import dev.tidemark.checker.source.Scope;
import dev.tidemark.config.Config;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.SourceOptions;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Starts the checker on a configured pipeline. The checker itself knows none of Tidemark's code.
 */
public final class Checkers {
  private Checkers() {}

  public static Checker start(Config config, Path directory, Checker.Mode mode) {
    String url = config.source().url();
    Scope scope = scope(config);
    Pipeline pipeline =
        new Pipeline(
            config.name(),
            connection(config),
            () -> url.startsWith("store:") ? new StoreLog(url, scope) : new PostgresLog(url, scope),
            Causes.unknown(),
            Map.of(),
            Set.of(),
            config.copy().chunkBytes());
    return Checker.start(pipeline, directory, mode);
  }

  static Map<String, Object> connection(Config config) {
    Map<String, Object> connection = new HashMap<>(config.kafka().properties());
    connection.put("bootstrap.servers", config.kafka().bootstrap());
    return connection;
  }

  static Scope scope(Config config) {
    SourceOptions options = config.sourceOptions();
    return (schema, table) -> {
      TableName name = new TableName(schema, table);
      boolean tidemarksOwn = table.equals("tidemark_state") && schema.startsWith("tidemark_");
      return !tidemarksOwn && options.included().test(name)
          ? new Scope.Captured(name.toString(), options.gates().lists().of(name, List.of()))
          : null;
    };
  }
}
