package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.common.PipelineException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Makes a process's Kafka clients, and holds what they share. Nothing starts before it is used. */
public final class Clients implements AutoCloseable {
  private final String bootstrap;
  private final ClientSettings settings;
  private final MemoryLimits buffers = new MemoryLimits(Runtime.getRuntime().maxMemory());
  private final BrokerMonitor brokerMonitor =
      new BrokerMonitor(() -> brokerClient("broker-monitor"));
  private final BrokerClientPool brokerClients = new BrokerClientPool(() -> brokerClient("shared"));
  private final ExecutorService encoders =
      pool("encoder-", Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 16));
  private final ExecutorService fetchers =
      pool("fetcher-", buffers.prefetches().availablePermits());
  private final Map<String, Admin> admins = new HashMap<>();
  private boolean closed;

  public Clients(KafkaOptions options) {
    bootstrap = options.bootstrap();
    settings = new ClientSettings(options);
  }

  public ClientSettings settings() {
    return settings;
  }

  public Admin admin() {
    return admin("admin", settings::forAdmin);
  }

  /**
   * For the small questions that a role asks as it starts. A connection carries one call at a time,
   * so a request lost in a partition would hold up every role until it timed out. This client soon
   * asks again on a new connection.
   */
  public Admin lookups() {
    return admin("lookups", settings::forLookups);
  }

  private synchronized Admin admin(String role, Function<String, Map<String, Object>> properties) {
    if (closed) {
      throw new PipelineException("the pipeline is closed");
    }
    return admins.computeIfAbsent(role, _ -> connect(() -> Admin.create(properties.apply(role))));
  }

  public BrokerClient brokerClient(String role) {
    return connect(() ->
        new BrokerClient(
            avoidingLost(settings.forLink(role)), settings.requestMillis(), brokerMonitor));
  }

  /**
   * A consumer of committed records with no group, and so with no thread. Each poll opens one
   * record, as the size of a compressed fetch says nothing about the size of its records.
   */
  public KafkaConsumer<byte[], byte[]> consumer(String role, int fetchBytes, Duration fetchWait) {
    return consumer(role, fetchBytes, fetchWait, 1);
  }

  /** For records that are known to be small. */
  public KafkaConsumer<byte[], byte[]> consumer(
      String role, int fetchBytes, Duration fetchWait, int pollRecords) {
    Map<String, Object> properties =
        avoidingLost(settings.forConsumer(role, fetchBytes, fetchWait));
    properties.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, pollRecords);
    return connect(() ->
        FetchMemoryPool.budget(
            new KafkaConsumer<>(
                properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())));
  }

  /** Never waits for a broker, and works on an interrupted thread. */
  public static void close(KafkaConsumer<?, ?> consumer) {
    boolean interrupted = Thread.interrupted();
    try {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  public BrokerClientPool brokerClients() {
    return brokerClients;
  }

  public MemoryLimits buffers() {
    return buffers;
  }

  public Executor encoders() {
    return encoders;
  }

  public Executor fetchers() {
    return fetchers;
  }

  @Override
  public synchronized void close() {
    closed = true;
    // Queued work still runs, so that no sender waits for a batch that will never come.
    encoders.shutdown();
    fetchers.shutdownNow();
    brokerMonitor.close();
    brokerClients.close();
    admins.values().forEach(admin -> admin.close(Duration.ZERO));
  }

  /** A client that first asks a silent broker waits for seconds. */
  private Map<String, Object> avoidingLost(Map<String, Object> properties) {
    properties.put(
        CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, brokerMonitor.withoutLost(bootstrap));
    return properties;
  }

  private <T> T connect(Supplier<T> client) {
    try {
      return client.get();
    } catch (KafkaException e) {
      throw PipelineException.of("connect to Kafka at " + bootstrap, e);
    }
  }

  private static ExecutorService pool(String name, int threads) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name, 0).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
