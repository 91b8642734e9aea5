package dev.tidemark.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.Fixtures;
import dev.tidemark.model.table.Format;
import dev.tidemark.model.table.TableName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigTest {
  private static final String SMALLEST =
      """
      name = "orders"
      [source]
      url = "postgresql://capture:hunter2@127.0.0.1/orders"
      [kafka]
      bootstrap = "127.0.0.1:9092"
      """;
  private static final TableName SCANS = new TableName("public", "scan_log");

  @TempDir Path directory;

  @Test
  void aConfigWithTheFormerSettingAlwaysReplicateStillStarts() {
    assertThat(Config.parse(SMALLEST + "[copy]\nalways_replicate = false").copy())
        .isEqualTo(Config.parse(SMALLEST).copy());
  }

  @Test
  void threeKeysAreEnough() {
    Config config = Config.parse(SMALLEST);
    assertThat(config.shards()).isEqualTo(8);
    assertThat(config.source().maxConnections()).isEmpty();
    assertThat(config.copy().chunkBytes()).isEqualTo(4 << 20);
    assertThat(config.node().listen().getHostString()).isEqualTo("127.0.0.1");
    assertThat(config.includes(SCANS)).isTrue();
    assertThat(config.settings(SCANS))
        .isEqualTo(Fixtures.settings(Format.JSON, false, false, false, false));
  }

  @Test
  void theLimitOnConnectionsLeavesTheWritersMarginAlone() {
    assertThat(
            Stream.of(
                "", "max_connections = 16", "max_connections = 16\nmax_slowdown_percent = 25"))
        .map(more ->
            Config.parse(SMALLEST.replace("[source]", "[source]\n" + more))
                .source()
                .maxSlowdownPercent())
        .containsExactly(10, 10, 25);
  }

  @Test
  void aPartitionedTableMayHaveAListOfColumns() {
    Config config =
        Config.parse(SMALLEST + "\n[tables.\"public.cards\"]\nexclude_columns = [\"pan\"]");

    assertThat(config.inheritableSections()).containsExactly("public.cards");
  }

  @Test
  void onlyAnotherListLiftsAPatternsExclusions() {
    Config config =
        Config.parse(
            SMALLEST
                + """
                [tables."public.*"]
                exclude_columns = ["phone"]
                [tables."public.scan_log"]
                partitions = 4
                [tables."public.open_*"]
                exclude_columns = []
                """);
    assertThat(config.table(SCANS).partitions()).isEqualTo(4);
    assertThat(config.gates().lists().of(SCANS, List.of())).containsExactly("phone");
    assertThat(config.gates().lists().of(new TableName("public", "open_1"), List.of())).isEmpty();
  }

  @Test
  void aTableOverridesTheDefaults() {
    Config config =
        Config.parse(
            SMALLEST
                + """
                [output]
                format = "arrow"
                tombstones = true
                [tables."public.scan_log"]
                format = "debezium"
                on_schema_change = "stop"
                partitions = 4
                chunk_column = "depot_id"
                exclude_columns = ["phone"]
                """);
    assertThat(config.settings(SCANS))
        .isEqualTo(
            Fixtures.settings(Format.DEBEZIUM, true, false, true, false)
                .withKeys(config.name(), false));
    assertThat(config.table(SCANS).partitions()).isEqualTo(4);
    assertThat(config.table(SCANS).chunkColumn()).contains("depot_id");
    assertThat(config.gates().lists().of(SCANS, List.of())).containsExactly("phone");
    assertThat(config.settings(new TableName("public", "other")))
        .isEqualTo(Fixtures.settings(Format.ARROW, false, false, false, false));
  }

  @Test
  void onlyAStarIsSpecialInAPattern() {
    Config config =
        Config.parse(
            SMALLEST.replace(
                "[kafka]", "include = ['public.*', 'a.b+']\nexclude = ['*.tmp_*']\n[kafka]"));
    assertThat(config.includes(SCANS)).isTrue();
    assertThat(config.includes(new TableName("a", "b+"))).isTrue();
    assertThat(config.includes(new TableName("a", "bb"))).isFalse();
    assertThat(config.includes(new TableName("publicity", "x"))).isFalse();
    assertThat(config.includes(new TableName("public", "tmp_1"))).isFalse();
  }

  @Test
  void readsTheEnvironmentOnce() {
    Config config =
        ConfigParser.parse(
            "shards = '${SHARDS}'\n"
                + SMALLEST
                + "[kafka.properties]\nssl.key.password = '${SECRET} $${SECRET}'\n'linger.ms' = 5",
            Map.of("SHARDS", "4", "SECRET", "$1\\${SHARDS}"),
            directory);
    assertThat(config.shards()).isEqualTo(4);
    assertThat(config.kafka().properties())
        .isEqualTo(Map.of("ssl.key.password", "$1\\${SHARDS} ${SECRET}", "linger.ms", "5"));
  }

  @Test
  void readsAFileSavedOnWindows() throws IOException {
    Path file = directory.resolve("a.toml");
    Files.writeString(
        file, ("\uFEFF" + SMALLEST + "[node]\nspill_directory = 'spill'\n").replace("\n", "\r\n"));
    Config config = Config.load(file);
    assertThat(config.name()).isEqualTo("orders");
    assertThat(config.node().spillDirectory()).isEqualTo(directory.resolve("spill"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          public.Scan_Log             | true
          public."scan_log"           | true
          public.a, public.scan_log   | true
          public.scan_%               | true
          public\\.scan_.*            | true
          .*\\.scan_log               | true
          public.scan_logs            | true
          public.sacn_log             | true
          pubilc.scan_log             | true
          public.scanlog              | true
          public.scam_*               | true
          *.scan_lpg                  | true
          public.scan_lag             | false
          public.scan_log2            | false
          public.scan_log_old         | false
          public.scam*                | false
          public.scan                 | false
          public.tmp_*                | false
          pub.*                       | false
          """)
  void doubtsATableThatAnExclusionNearlyMatches(String pattern, boolean doubted) {
    String toml = SMALLEST.replace("[kafka]", "exclude = ['" + pattern + "']\n[kafka]");
    assertThat(isDoubted(toml)).isEqualTo(doubted);
    String named = toml.replace("[kafka]", "include = ['*', 'public.scan_log']\n[kafka]");
    assertThat(isDoubted(named)).isFalse();
  }

  private static boolean isDoubted(String toml) {
    List<TableName> all = List.of(SCANS, new TableName("public", "scan_lag"));
    return Config.parse(toml)
        .sourceOptions()
        .exclusionCheck()
        .about(SCANS, List.of(), () -> all)
        .isPresent();
  }

  @Test
  void replicasGetThePasswordUnlessTheyHaveOne() {
    String keys =
        "password = 'a@b'\nreplicas = ['postgresql://u@one/d', 'postgresql://u:own@two/d']\n";
    assertThat(
            Config.parse(SMALLEST.replace("[kafka]", keys + "[kafka]")).sourceOptions().replicas())
        .containsExactly("postgresql://u:a%40b@one/d", "postgresql://u:own@two/d");
  }

  @Test
  void printsNoPassword() {
    Config config = Config.parse(SMALLEST + "[kafka.properties]\n'ssl.key.password' = 'hunter2'");
    assertThat(config + " " + config.sourceOptions()).contains("orders").doesNotContain("hunter2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          url =     | ulr =                            | unknown key source.ulr; did you mean url?
          [kafka]   | [kafak]                          | unknown key kafak; did you mean kafka?
          [kafka]   | secret = 'hunter2';[kafka]       | unknown key source.secret; the keys here are url,
          url =     | # url =                          | source.url is required
          postgresql | mysql                           | source.url must start with postgresql://
          /orders"  | /orders                          | not valid TOML at line 3
          "postgresql | hunter2                        | not valid TOML at line 3
          "orders"  | “orders”                         | not valid TOML at line 1, column 8: replace the curly quotes
          name =    | name\u00a0=                      | not valid TOML at line 1, column 5: retype the line
          "orders"  | orders                           | not valid TOML at line 1, column 8: expected key = value
          hunter2   | ${NO_SUCH_VARIABLE}              | source.url needs the environment variable NO_SUCH_VARIABLE
          hunter2   | ${hunter2                        | source.url has a ${ that is not ${NAME}
          "orders"  | "a.b"                            | name must be 1 to 40
          :9092     | ``                               | kafka.bootstrap must be host:port
          [kafka]   | include = 'public.*';[kafka]     | source.include must be a list
          [kafka]   | exclude = ['secrets'];[kafka]    | source.exclude needs a schema
          [kafka]   | replicas = ['u:hunter2@db'];[kafka] | source.replicas must be URLs that start with postgresql://
          [kafka]   | max_connections = 2;[kafka]      | source.max_connections must be a whole number from 7
          [kafka]   | [output];format = 'jsno';[kafka] | output.format must be one of json, debezium, arrow; did you mean json?
          [kafka]   | [tables.public.a];[kafka]        | tables.public must name a table or a pattern with its schema
          [kafka]   | [tables.'a.b'];partitions = 0;[kafka]        | tables."a.b".partitions must be a whole number from 1 to 1024
          [kafka]   | [tables.'a.b'];exclude_column = [];[kafka]   | unknown key tables."a.b".exclude_column; did you mean exclude_columns?
          """)
  void namesTheMistakeAndNoPassword(String right, String wrong, String message) {
    assertThatThrownBy(() -> Config.parse(SMALLEST.replace(right, wrong.replace(';', '\n'))))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith(message)
        .hasMessageNotContaining("hunter2")
        .hasMessageNotContaining("\n");
  }
}
