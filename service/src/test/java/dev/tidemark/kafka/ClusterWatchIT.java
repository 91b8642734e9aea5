package dev.tidemark.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.bytes.Envelope;
import dev.tidemark.cluster.Assignment;
import dev.tidemark.cluster.ClusterMessage;
import dev.tidemark.cluster.ClusterMessage.Beat;
import dev.tidemark.cluster.ClusterMessage.ClusterState;
import dev.tidemark.cluster.ClusterMessage.Phase;
import dev.tidemark.cluster.ClusterView;
import dev.tidemark.cluster.ClusterView.Member;
import dev.tidemark.cluster.Effort;
import dev.tidemark.cluster.MailboxMessage;
import dev.tidemark.cluster.NodeIdentity;
import dev.tidemark.cluster.NodeReport;
import dev.tidemark.cluster.NodeReport.Fitness;
import dev.tidemark.cluster.NodeReport.Reach;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.local.Broker;
import dev.tidemark.local.BrokerSettings;
import dev.tidemark.testing.TcpProxy;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A watcher takes no living node for stopped. */
class ClusterWatchIT extends OnOpenBroker implements ControlTopics.Listener {
  private static final String NODE = "living-node";
  private static final Beat BEAT =
      new Beat(
          new NodeIdentity(NODE, "host", 1, null),
          0,
          0,
          Phase.RUNNING,
          new NodeReport(
              Reach.LOST,
              0,
              0,
              0,
              0,
              false,
              Map.of(),
              Map.of(),
              0,
              Fitness.FIT,
              false,
              null,
              null,
              Effort.NONE));

  @Test
  void aNodeThatItsFirstThrottledBeatSilencesStillRuns() {
    TopicPartition beats = new TopicPartition("muted._beats", 0);
    try (Pipeline pipeline = Observe.create(broker.bootstrap(), "muted", Map.of());
        ControlTopics control = new ControlTopics(pipeline, NODE);
        ClusterWatch watch = ClusterWatch.open(pipeline)) {
      control.join(this);
      limitWrites(1.0);
      try {
        Observe.await(() -> pipeline.isOverQuota(List.of(beats)));
        control.say(BEAT);
        Observe.await(() -> !Observe.committed(pipeline, beats.topic(), 0).isEmpty());
      } finally {
        // Kafka now knows of no excess, as after its window has passed, but the silence lasts.
        limitWrites(null);
      }
      Observe.await(() -> !pipeline.isOverQuota(List.of(beats)));

      Observe.await(() -> !watch.view().nodes().isEmpty());
      assertThat(watch.view().error().orElseThrow()).contains("quota");

      // Only a new writer gets a word out, and no broker has throttled that one.
      long before = Observe.committed(pipeline, beats.topic(), 0).size();
      Observe.await(() -> {
        control.say(BEAT);
        return Observe.committed(pipeline, beats.topic(), 0).size() > before;
      });
      assertThat(Observe.committed(pipeline, beats.topic(), 0).getLast().headers())
          .extracting(Header::key)
          .containsExactly(ControlTopics.THROTTLED);

      assertThat(pipeline.destroy(false)).contains(beats.topic());
    }
  }

  @Test
  void aNodeWhoseBeatsReachTheWatcherLateStillRuns(@TempDir Path directory) {
    InetSocketAddress address = CutOffBrokerIT.freeAddress();
    AtomicBoolean delayed = new AtomicBoolean();
    try (TcpProxy proxy = new TcpProxy(address.getPort())) {
      proxy.watch(() ->
          (request, bytes, length) -> {
            if (!request
                && new String(bytes, 0, length, ISO_8859_1).contains(NODE)
                && !delayed.getAndSet(true)) {
              Thread.sleep(2000);
            }
          });
      String proxied = "127.0.0.1:" + proxy.port();
      var settings =
          new BrokerSettings(
              directory,
              List.of(address),
              List.of(CutOffBrokerIT.freeAddress()),
              0,
              Map.of("advertised.listeners", "CLIENT://" + proxied));
      try (Broker slow = new Broker(settings)) {
        slow.launch();
        slow.awaitReady();
        assertThat(viewOfABeatingNode(proxied).nodes())
            .extracting(Member::id)
            .containsExactly(NODE);
        assertThat(delayed).isTrue();
      }
    }
  }

  private ClusterView viewOfABeatingNode(String bootstrap) {
    try (Pipeline pipeline = Observe.create(bootstrap, "p", Map.of());
        ControlTopics control = new ControlTopics(pipeline, NODE);
        ClusterWatch watch = ClusterWatch.open(pipeline);
        ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor()) {
      control.join(this);
      var _ = clock.scheduleWithFixedDelay(() -> control.say(BEAT), 0, 100, MILLISECONDS);
      TopicPartition beats = new TopicPartition("p._beats", 0);
      try (ControlReader reader = new ControlReader(pipeline)) {
        Observe.await(() -> reader.followFromBehind(beats, 0, 0, Duration.ofSeconds(60)) > 0);
      }
      return watch.view();
    }
  }

  /** This watcher is asked again and again, as the status page's is. */
  @Test
  void aWatcherMissesNothingWhileANodeIsSilent() {
    try (Pipeline pipeline = Observe.create(broker.bootstrap(), "p", Map.of());
        ControlTopics control = new ControlTopics(pipeline, "node");
        ClusterWatch watch = ClusterWatch.open(pipeline)) {
      Observe.await(() -> {
        control.say(stateWithASilentNode(0));
        return watch.view().error().isPresent();
      });

      for (int number = 1; number <= 30; number++) {
        ClusterState state = stateWithASilentNode(number);
        CompletableFuture.delayedExecutor(17L * number, MILLISECONDS)
            .execute(() -> control.say(state));

        long deadlineNanos = System.nanoTime() + Duration.ofSeconds(20).toNanos();
        Optional<String> heard;
        do {
          heard = watch.view().error();
        } while (!heard.equals(Optional.of(state.error())) && System.nanoTime() < deadlineNanos);
        assertThat(heard).contains(state.error());
      }
    }
  }

  @Test
  void aNodeDoesNotJoinTheClusterOfAnEarlierRelease() {
    byte[] state = Envelope.sealJson(1, stateWithASilentNode(0));
    var bytes = new ByteArraySerializer();
    try (Pipeline pipeline = Observe.create(broker.bootstrap(), "earlier", Map.of());
        ControlTopics beside = new ControlTopics(pipeline, "beside");
        ControlTopics after = new ControlTopics(pipeline, "after")) {
      try (var old = new KafkaProducer<>(pipeline.clientProperties(), bytes, bytes);
          ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor()) {
        Runnable speak =
            () -> {
              var _ = old.send(new ProducerRecord<>("earlier._lead", state));
              old.flush();
            };
        speak.run();
        var _ = clock.scheduleWithFixedDelay(speak, 0, 5, MILLISECONDS);

        assertThatThrownBy(() -> beside.join(this)).hasMessageContaining("earlier release");
      }
      after.join(this);
    }
  }

  private static void limitWrites(@Nullable Double bytesPerSecond) {
    var user = new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, "ANONYMOUS"));
    var rate = new ClientQuotaAlteration.Op("producer_byte_rate", bytesPerSecond);
    Futures.await(
        "set a quota",
        admin.alterClientQuotas(List.of(new ClientQuotaAlteration(user, List.of(rate)))).all());
  }

  @Override
  public void hear(ClusterMessage message) {}

  @Override
  public void deliver(MailboxMessage letter) {}

  private static ClusterState stateWithASilentNode(int number) {
    return new ClusterState(
        1,
        number,
        new Assignment("a", "a", List.of("a"), Map.of(), 0, Map.of()),
        List.of(),
        null,
        1,
        Fitness.FIT,
        Map.of(),
        List.of(),
        null,
        true,
        null,
        null,
        "state " + number);
  }
}
