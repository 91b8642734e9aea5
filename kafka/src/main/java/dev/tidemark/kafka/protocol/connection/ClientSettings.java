package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.config.ConfigException;
import dev.tidemark.kafka.common.KafkaOptions;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * What each kind of client is made with: Tidemark's time limits, and the user's properties over
 * them.
 */
public final class ClientSettings {
  private static final int REQUEST_MILLIS = 15_000;
  private static final String LOOKUP_MILLIS = "1500";

  /** A consumer gives a silent broker up before Kafka has replaced it, which takes 9 s. */
  private static final String FETCH_MILLIS = "5000";

  /**
   * The most that a stock broker allows. A merger commits inside a source transaction only when it
   * must.
   */
  private static final String TRANSACTION_MILLIS = "900000";

  private final KafkaOptions options;

  ClientSettings(KafkaOptions options) {
    this.options = options;
    checkLogin(options.properties().get(SaslConfigs.SASL_JAAS_CONFIG));
  }

  /** A fresh copy of what any client needs to connect. */
  public Map<String, Object> plain() {
    return properties(Map.of());
  }

  public Compression compression() {
    String type = option(ProducerConfig.COMPRESSION_TYPE_CONFIG, "zstd");
    int zstdLevel = number(ProducerConfig.COMPRESSION_ZSTD_LEVEL_CONFIG, "1");
    return type.equals("zstd")
        ? Compression.zstd().level(zstdLevel).build()
        : Compression.of(type).build();
  }

  /** Whether shards may write to compacted topics. */
  public boolean compacts() {
    return options.compacts();
  }

  public int transactionTimeoutMillis() {
    return number(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, TRANSACTION_MILLIS);
  }

  /** How long a client waits for an answer. */
  int requestMillis() {
    return number(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, String.valueOf(REQUEST_MILLIS));
  }

  /** How long it waits for the answer to a small question. */
  int lookupMillis() {
    return number(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, LOOKUP_MILLIS);
  }

  Map<String, Object> forAdmin(String role) {
    return tuned(role);
  }

  Map<String, Object> forLookups(String role) {
    Map<String, Object> properties = tuned(role);
    limitRequests(properties, LOOKUP_MILLIS);
    return properties;
  }

  /**
   * The short limit applies to the network client's own small requests: handshakes and metadata.
   */
  Map<String, Object> forLink(String role) {
    Map<String, Object> properties = forLookups(role);
    properties.put(ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
    properties.put(ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
    return properties;
  }

  Map<String, Object> forConsumer(String role, int fetchBytes, Duration fetchWait) {
    Map<String, Object> properties = tuned(role);
    limitRequests(properties, FETCH_MILLIS);
    // While a leader is dead, the pause between two questions for its successor grows to this.
    properties.putIfAbsent(CommonClientConfigs.RETRY_BACKOFF_MAX_MS_CONFIG, 100);
    properties.putIfAbsent(ConsumerConfig.METADATA_MAX_AGE_CONFIG, 1_000);
    properties.remove(ConsumerConfig.GROUP_ID_CONFIG);
    properties.remove(ConsumerConfig.GROUP_PROTOCOL_CONFIG);
    properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    properties.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    properties.put(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, fetchBytes);
    properties.put(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, fetchBytes);
    properties.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, (int) fetchWait.toMillis());
    return properties;
  }

  /** Kafka's own complaint quotes the word that it cannot parse, which may be the password. */
  private static void checkLogin(@Nullable String login) {
    if (login == null) {
      return;
    }
    try {
      JaasContext.loadClientContext(Map.of(SaslConfigs.SASL_JAAS_CONFIG, new Password(login)));
    } catch (IllegalArgumentException | KafkaException e) {
      throw new ConfigException(
          "sasl.jaas.config in [kafka.properties] must name one login module that Kafka allows, as"
              + " in: MODULE required username=\"NAME\" password=\"PASSWORD\";");
    }
  }

  private void limitRequests(Map<String, Object> properties, String millis) {
    properties.put(
        CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG,
        option(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, millis));
  }

  private int number(String name, String otherwise) {
    String text = option(name, otherwise).strip();
    if (!text.matches("-?[0-9]{1,10}") || Math.abs(Long.parseLong(text)) > Integer.MAX_VALUE) {
      throw new ConfigException(name + " in [kafka.properties] must be a whole number");
    }
    return Integer.parseInt(text);
  }

  private String option(String name, String otherwise) {
    return options.properties().getOrDefault(name, otherwise);
  }

  private Map<String, Object> tuned(String role) {
    // Kafka's clients refuse a limit for a call that is shorter than the one for a request.
    int callMillis = Math.max(REQUEST_MILLIS, requestMillis());
    return properties(
        Map.of(
            CommonClientConfigs.CLIENT_ID_CONFIG,
            "tidemark-" + options.name() + "-" + role,
            CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG,
            REQUEST_MILLIS,
            CommonClientConfigs.DEFAULT_API_TIMEOUT_MS_CONFIG,
            callMillis,
            CommonClientConfigs.RETRY_BACKOFF_MS_CONFIG,
            10,
            CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG,
            1_500,
            CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG,
            3_000,
            CommonClientConfigs.SEND_BUFFER_CONFIG,
            -1,
            CommonClientConfigs.RECEIVE_BUFFER_CONFIG,
            -1,
            CommonClientConfigs.METRIC_REPORTER_CLASSES_CONFIG,
            "",
            CommonClientConfigs.ENABLE_METRICS_PUSH_CONFIG,
            false));
  }

  private Map<String, Object> properties(Map<String, Object> defaults) {
    Map<String, Object> properties = new HashMap<>(defaults);
    properties.putAll(options.properties());
    properties.keySet().removeIf(name -> name.startsWith(KafkaOptions.TOPIC_PREFIX));
    properties.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, options.bootstrap());
    return properties;
  }
}
