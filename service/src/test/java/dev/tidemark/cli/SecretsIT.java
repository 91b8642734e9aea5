package dev.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.local.Broker;
import dev.tidemark.local.Ports;
import dev.tidemark.testbed.Brokers;
import dev.tidemark.testing.PostgresServer;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a pipeline over TLS and SASL, and looks for secrets in all that an operator is shown. */
class SecretsIT {
  private static final String SECRET = "s3cr3t";
  private static final String LOGIN = "org.apache.kafka.common.security.plain.PlainLoginModule";

  @TempDir Path directory;

  @Test
  void noPasswordOrRowValueIsShown() throws Exception {
    String address = Ports.freeAddress();
    Path keys = makeKeys();
    try (Broker _ = startBroker(address, keys);
        PostgresServer postgres = PostgresServer.start();
        Operator operator = new Operator(directory)) {
      postgres.execute(
          "CREATE TABLE people (name text COLLATE \"C\" PRIMARY KEY, phone text)",
          "ALTER TABLE people REPLICA IDENTITY FULL",
          "INSERT INTO people SELECT 's3cr3t' || i, 's3cr3t' FROM generate_series(1, 30000) i",
          "ANALYZE people");
      String url = postgres.url().replace("@", ":s3cr3t-source@");
      String config = config(url, address, keys);
      assertThat(url).contains(SECRET);

      Map<String, String> mistakes =
          Map.of(
              config.replace("s3cr3t-kafka", "s3cr3t-wrong"), "uthentication failed",
              config.replace("password=\"s3cr3t-kafka\";", "s3cr3t-kafka;"), "sasl.jaas.config",
              config.replace("s3cr3t-keys", "s3cr3t-wrong"), "password",
              config.replaceAll("ssl.truststore.*", ""), "certif",
              config
                      .replace("source@127.0.0.1", "source@s3cr3t@127.0.0.1")
                      .replaceFirst("/postgres\"", "/absent\""),
                  "");
      for (Map.Entry<String, String> mistake : mistakes.entrySet()) {
        operator.configure(mistake.getKey());
        assertThat(operator.run("check").code()).isNotZero();
        assertThat(operator.run("up", "--nodes=1").err())
            .contains(mistake.getValue())
            .hasLineCount(1);
      }

      operator.configure(config);
      operator.ok("check");
      operator.ok("check", "--sql");
      operator.ok(
          "up",
          "--nodes=2",
          "--heap-mb=256",
          "--jvm-option=-Dorg.slf4j.simpleLogger.defaultLogLevel=debug");
      operator.fetch("status.json");
      operator.ok("status", "--wait-live=120", "--watch", "--json");
      postgres.execute("UPDATE people SET name = name || 'x' WHERE name < 's3cr3t2'");
      postgres.execute(
          "CREATE TABLE refused AS SELECT 's3cr3t' AS word; ALTER TABLE refused REPLICA IDENTITY DEFAULT");
      operator.ok("resnapshot", "people");
      assertThat(operator.fails(1, "status", "--wait-live=5")).contains("public.refused");

      assertThat(operator.status().at("/tables/0/rows").asInt()).isEqualTo(30_000);
      assertThat(operator.fetch("healthz")).isEqualTo("ok\nok\n");
      assertThat(operator.fetch("metrics")).containsOnlyOnce("tidemark_nodes{pipeline=\"safe\"} 2");
      assertThat(operator.fetch("status.json")).contains("public.people");
      postgres.crash();
      operator.fails(1, "pause");
      operator.fetch("healthz");
      operator.ok("status", "--all");
      operator.run("destroy");
      operator.ok("down");

      assertThat(operator.everythingShown()).contains("is running").doesNotContain(SECRET);
      assertThat(operator.tail("people").getFirst().toString())
          .contains(SECRET)
          .doesNotContain("phone");
    }
  }

  private static String config(String url, String address, Path keys) {
    return """
    name = "safe"
    shards = 2
    source.url = "%s"
    copy.chunk_mb = 0.05
    tables."public.people".exclude_columns = ["phone"]
    kafka.bootstrap = "%s"
    [kafka.properties]
    security.protocol = "SASL_SSL"
    sasl.mechanism = "PLAIN"
    sasl.jaas.config = '%s required username="tidemark" password="s3cr3t-kafka";'
    ssl.truststore.location = '%s'
    ssl.truststore.password = "s3cr3t-keys"
    """
        .formatted(url, address, LOGIN, keys);
  }

  private Path makeKeys() throws Exception {
    Path keys = directory.resolve("keys.p12");
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-keyalg",
                "EC",
                "-dname",
                "CN=localhost",
                "-ext",
                "san=ip:127.0.0.1",
                "-keystore",
                keys.toString(),
                "-storepass",
                "s3cr3t-keys")
            .redirectErrorStream(true)
            .start();
    String output = new String(keytool.getInputStream().readAllBytes(), UTF_8);
    assertThat(keytool.waitFor()).as(output).isZero();
    return keys;
  }

  private Broker startBroker(String address, Path keys) {
    String account =
        " username=\"tidemark\" password=\"s3cr3t-kafka\" user_tidemark=\"s3cr3t-kafka\";";
    return Brokers.start(
        directory.resolve("broker"),
        address,
        Map.of(
            "listener.security.protocol.map", "CLIENT:SASL_SSL,CONTROLLER:PLAINTEXT",
            "sasl.enabled.mechanisms", "PLAIN",
            "sasl.mechanism.inter.broker.protocol", "PLAIN",
            "listener.name.client.plain.sasl.jaas.config", LOGIN + " required" + account,
            "ssl.keystore.location", keys.toString(),
            "ssl.keystore.password", "s3cr3t-keys",
            "ssl.truststore.location", keys.toString(),
            "ssl.truststore.password", "s3cr3t-keys"));
  }
}
