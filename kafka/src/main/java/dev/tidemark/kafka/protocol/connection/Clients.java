package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.kafka.common.KafkaOptions;
import dev.tidemark.kafka.common.PipelineException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Makes a process's Kafka clients, and holds what they share. Nothing starts before it is used. */
public final class Clients implements AutoCloseable {
  private static final String[] CONSUMERS_CLIENT = {"delegate", "client", "client"};

  private final String bootstrap;
  private final ClientSettings settings;
  private final FirstContact firstContact;
  private final MemoryLimits buffers = new MemoryLimits(Runtime.getRuntime().maxMemory());
  private final BrokerMonitor brokerMonitor = new BrokerMonitor(this::monitorsClient);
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
    firstContact = new FirstContact(options);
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
    return admins.computeIfAbsent(role, _ -> connect(properties.apply(role), this::newAdmin));
  }

  /**
   * Kafka's admin client allows an hour for a handshake. A paused broker accepts connections, so it
   * would use up each call's time, and stay the client's choice after Kafka has given it up.
   */
  private Admin newAdmin(Map<String, Object> properties) {
    Admin admin = Admin.create(properties);
    ClientFields.set(
        ClientFields.get(admin, "client"), "defaultRequestTimeoutMs", settings.lookupMillis());
    FetchMemoryPool.limitAnswers((NetworkClient) ClientFields.get(admin, "client"));
    return guard(MonotonicTime.impose(admin), "client");
  }

  public BrokerClient brokerClient(String role) {
    return connect(
        settings.forLink(role),
        properties ->
            new BrokerClient(properties, settings.requestMillis(), brokerMonitor.views()));
  }

  private BrokerClient monitorsClient() {
    return new BrokerClient(
        settings.forLink("broker-monitor"), settings.lookupMillis(), new BrokerViews());
  }

  /** As {@link BrokerClient#lostBrokers}. */
  public Set<Integer> lostBrokers() {
    return brokerMonitor.views().lost();
  }

  /**
   * The mistake in the config or the network that explains a time-out, if one does. Takes seconds.
   */
  public Optional<String> explainSilence() {
    return firstContact.explainSilence(() -> {
      try (BrokerClient probe = brokerClient("probe")) {
        return probe.findBrokers();
      }
    });
  }

  /** See {@link BrokerViews#unreached}. Does not wait. */
  public Optional<Node> unreachedBroker() {
    brokerMonitor.start();
    return brokerMonitor.views().unreached();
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
    Map<String, Object> properties = settings.forConsumer(role, fetchBytes, fetchWait);
    properties.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, pollRecords);
    KafkaConsumer<byte[], byte[]> consumer = connect(properties, Clients::stockConsumer);
    FetchMemoryPool.budget((NetworkClient) ClientFields.get(consumer, CONSUMERS_CLIENT));
    return guard(consumer, CONSUMERS_CLIENT);
  }

  /** With just these settings. */
  public KafkaConsumer<byte[], byte[]> consumer(Map<String, Object> properties) {
    return guard(connect(properties, Clients::stockConsumer), CONSUMERS_CLIENT);
  }

  /** With just these settings. */
  public KafkaProducer<byte[], byte[]> producer(Map<String, Object> properties) {
    KafkaProducer<byte[], byte[]> producer =
        connect(
            properties,
            all -> new KafkaProducer<>(all, new ByteArraySerializer(), new ByteArraySerializer()));
    return guard(MonotonicTime.impose(producer), "sender", "client");
  }

  /** Keeps a stock client from lost brokers. The path leads to its network client. */
  private <C> C guard(C client, String... path) {
    BrokerSelector.install((NetworkClient) ClientFields.get(client, path), brokerMonitor.views());
    return client;
  }

  /** Kafka's own consumer, except that its waits do not go by the wall clock. */
  public static KafkaConsumer<byte[], byte[]> stockConsumer(Map<String, Object> properties) {
    return MonotonicTime.impose(
        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer()));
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

  private <T> T connect(Map<String, Object> properties, Function<Map<String, Object>, T> client) {
    firstContact.refuseOtherProtocols();
    brokerMonitor.start();
    // A client that first asks a silent broker waits for seconds.
    properties.put(
        CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, brokerMonitor.views().bootstrap(bootstrap));
    try {
      return client.apply(properties);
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
