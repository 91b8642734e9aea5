package dev.tidemark.kafka.protocol.connection;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.common.PipelineException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.apache.kafka.common.requests.DeleteRecordsResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes old records, on a thread that runs while there are some. Each request is tried twice, and
 * a newer one replaces it. The admin client would queue them all for a silent broker, behind which
 * its other calls then wait. Safe to share between threads.
 */
public final class Trimmer {
  private static final Logger LOG = LoggerFactory.getLogger(Trimmer.class);
  private static final int REPLICATION_MILLIS = 1_000;

  /** A shard trims every few seconds, so a refusal that is older has been remedied. */
  private static final Duration REFUSAL_LASTS = Duration.ofSeconds(10);

  private final BrokerClientPool brokerClients;
  private final Map<TopicPartition, Long> due = new HashMap<>();

  /** None of these is repeated, as in a topic made anew it would delete other records. */
  private final Map<TopicPartition, Long> done = new ConcurrentHashMap<>();

  private final Set<Errors> logged = ConcurrentHashMap.newKeySet();

  private volatile @Nullable Refusal refusal;
  private boolean running;

  private record Refusal(String reason, long nanos) {}

  public Trimmer(BrokerClientPool brokerClients) {
    this.brokerClients = brokerClients;
  }

  public synchronized void trim(Map<TopicPartition, Long> below) {
    due.putAll(below);
    if (!running) {
      running = true;
      Thread.ofPlatform().name("trimmer").daemon().start(this::run);
    }
  }

  public Optional<String> refusal() {
    return Optional.ofNullable(refusal)
        .filter(last -> System.nanoTime() - last.nanos() < REFUSAL_LASTS.toNanos())
        .map(Refusal::reason);
  }

  private synchronized Map<TopicPartition, Long> take() {
    Map<TopicPartition, Long> taken = new HashMap<>(due);
    due.clear();
    // Kafka takes the offset -1 to mean every record, so an offset that is not positive is dropped.
    taken.entrySet().removeIf(one -> one.getValue() <= 0 || done.entrySet().contains(one));
    running = !taken.isEmpty();
    return taken;
  }

  private void run() {
    for (var next = take(); !next.isEmpty(); next = take()) {
      Map<TopicPartition, Long> below = next;
      try {
        brokerClients.use(brokerClient -> {
          if (!send(brokerClient, below)) {
            brokerClient.confirmLeaders(below.keySet());
            send(brokerClient, below);
          }
          return below;
        });
      } catch (PipelineException e) {
        LOG.debug("A trim has failed", e);
      }
    }
  }

  /** Takes out of {@code below} what is done, and returns whether that is all. */
  private boolean send(BrokerClient brokerClient, Map<TopicPartition, Long> below) {
    brokerClient
        .callLeaders(brokerClient.leaders(below.keySet()), led -> request(led, below))
        .forEach(answer -> note(answer, below));
    return below.isEmpty();
  }

  private static DeleteRecordsRequest.Builder request(
      List<TopicPartition> partitions, Map<TopicPartition, Long> below) {
    var data = new DeleteRecordsRequestData().setTimeoutMs(REPLICATION_MILLIS);
    for (TopicPartition at : partitions) {
      long offset = requireNonNull(below.get(at));
      var wish = new DeleteRecordsPartition().setPartitionIndex(at.partition()).setOffset(offset);
      data.topics().add(new DeleteRecordsTopic().setName(at.topic()).setPartitions(List.of(wish)));
    }
    return new DeleteRecordsRequest.Builder(data);
  }

  private void note(AbstractResponse answer, Map<TopicPartition, Long> below) {
    for (var topic : ((DeleteRecordsResponse) answer).data().topics()) {
      for (var result : topic.partitions()) {
        TopicPartition partition = new TopicPartition(topic.name(), result.partitionIndex());
        Errors error = Errors.forCode(result.errorCode());
        if (error == Errors.NONE) {
          done.put(partition, requireNonNull(below.remove(partition)));
        } else if (isLasting(error)) {
          String reason =
              "Kafka refuses to trim %s (%s), so it grows without bound; grant DELETE on it, and keep its cleanup.policy at delete"
                  .formatted(topic.name(), error.name());
          refusal = new Refusal(reason, System.nanoTime());
          if (logged.add(error)) {
            LOG.warn(reason);
          }
        }
      }
    }
  }

  /** An offset is out of range for a leader that is just taking over, or in a topic made anew. */
  private static boolean isLasting(Errors error) {
    return !Retries.passes(error) && error != Errors.OFFSET_OUT_OF_RANGE;
  }
}
