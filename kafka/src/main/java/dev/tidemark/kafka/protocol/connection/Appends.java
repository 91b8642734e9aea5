package dev.tidemark.kafka.protocol.connection;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.common.RefusedWriteException;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.merge.delivery.Written;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/**
 * Writes batches to some partitions, and waits until all in-sync replicas have them. A batch that a
 * topic refuses is sent in parts, until they pass or one record is to blame.
 *
 * <p>A leader gets its next request as soon as it has answered the last, whatever the others do. A
 * partition is in one request at a time, with one batch, so that a retry cannot reorder anything.
 * Once a call has thrown, requests may be under way, and the client is of no more use.
 */
public final class Appends {
  /** Far below the 100 MB that a stock broker takes. A larger batch travels alone. */
  private static final int REQUEST_BYTES = 16 << 20;

  /** What a request says of a batch, besides its topic's name. */
  private static final int ENTRY_BYTES = 32;

  private static final int REPLICATION_MILLIS = 10_000;

  private static final short ALL_REPLICAS = -1;
  private static final short LEADER = 1;

  private final BrokerClient brokerClient;
  private final @Nullable String transactionalId;
  private final Runnable recreateTopics;
  private final Calls calls;

  /** The writes that are neither done nor in a request. */
  private final Map<TopicPartition, PartitionWrite> waiting = new LinkedHashMap<>();

  private final Map<Node, Request> underWay = new HashMap<>();

  /** The writes that have been begun, until their outcomes are taken. */
  private final Map<TopicPartition, PartitionWrite> begun = new LinkedHashMap<>();

  private Retries retries;

  /** An error that may pass. No request leaves until it has been waited out. */
  private Errors passing = Errors.NONE;

  /** Without a producer id, a batch whose answer was lost may be stored twice. */
  public Appends(
      BrokerClient brokerClient, @Nullable String transactionalId, Runnable recreateTopics) {
    this.brokerClient = brokerClient;
    this.transactionalId = transactionalId;
    this.recreateTopics = recreateTopics;
    calls = brokerClient.calls();
    retries = newRetries();
  }

  /**
   * Returns the offset of each batch's first record.
   *
   * @throws RefusedWriteException if trying again would not help
   */
  public Map<TopicPartition, Long> append(Map<TopicPartition, MemoryRecords> batches) {
    batches.forEach(this::begin);
    finish();
    return takeOffsets();
  }

  /**
   * Empties the queues. A refusal ends only its own partition's write.
   *
   * @param listener hears of a partition's records, in order, once they are replicated
   */
  public Map<TopicPartition, Outcome> offer(
      Map<TopicPartition, Deque<MemoryRecords>> queues,
      BiConsumer<TopicPartition, Written> listener) {
    queues.forEach(
        (at, queue) -> begin(new PartitionWrite(at, queue, part -> listener.accept(at, part))));
    finish();
    return takeOutcomes();
  }

  /** As {@link #append}, with no producer id, so a batch may be stored twice. */
  public Map<TopicPartition, Long> appendUnnumbered(Map<TopicPartition, EncodedBatch> batches) {
    batches.forEach((partition, batch) -> begin(partition, batch.seal()));
    finish();
    return takeOffsets();
  }

  /** Those of these partitions that have no write yet, and whose leaders have no request. */
  public List<TopicPartition> freeAmong(Set<TopicPartition> partitions) {
    Map<TopicPartition, Node> leaders = brokerClient.leaders(partitions);
    return partitions.stream()
        .filter(one -> !begun.containsKey(one) && !underWay.containsKey(leaders.get(one)))
        .toList();
  }

  /**
   * Begins to write these batches to {@link #freeAmong free} partitions. Returns as {@link #append}
   * does for the writes that have ended, once there is one or the wait is over. After an error it
   * finishes all.
   */
  public Map<TopicPartition, Long> advance(
      Map<TopicPartition, MemoryRecords> batches, long waitMillis) {
    batches.forEach(this::begin);
    if (calls.isEmpty()) {
      retries = newRetries();
    }
    send();
    receive(waitMillis);
    if (passing != Errors.NONE) {
      finish();
    }
    return takeOffsets();
  }

  private void begin(TopicPartition partition, MemoryRecords batch) {
    begin(new PartitionWrite(partition, new ArrayDeque<>(List.of(batch)), _ -> {}));
  }

  private void begin(PartitionWrite write) {
    begun.put(write.partition(), write);
    waiting.put(write.partition(), write);
  }

  private void finish() {
    while (!waiting.isEmpty() || !calls.isEmpty()) {
      if (passing != Errors.NONE && calls.isEmpty()) {
        retries.failed(passing);
        passing = Errors.NONE;
      }
      if (passing == Errors.NONE) {
        send();
      }
      receive(Long.MAX_VALUE);
    }
  }

  private Retries newRetries() {
    return brokerClient.retries("write to Kafka").ifTopicIsMissing(recreateTopics);
  }

  private Map<TopicPartition, Outcome> takeOutcomes() {
    Map<TopicPartition, Outcome> outcomes = new LinkedHashMap<>();
    begun.values().stream()
        .filter(PartitionWrite::isDone)
        .forEach(write -> outcomes.put(write.partition(), write.outcome()));
    begun.keySet().removeAll(outcomes.keySet());
    return outcomes;
  }

  private Map<TopicPartition, Long> takeOffsets() {
    Map<TopicPartition, Long> offsets = new HashMap<>();
    takeOutcomes()
        .forEach((partition, outcome) -> offsets.put(partition, outcome.orThrow().offset()));
    return offsets;
  }

  /** Starts a request to each leader that has none, and has batches waiting. */
  private void send() {
    Map<TopicPartition, Node> leaders = brokerClient.leaders(waiting.keySet());
    Map<Node, List<PartitionWrite>> byLeader = new HashMap<>();
    for (PartitionWrite write : waiting.values()) {
      Node leader = leaders.get(write.partition());
      if (leader == null) {
        failed(write, brokerClient.absence(write.partition()));
      } else if (!underWay.containsKey(leader)) {
        byLeader.computeIfAbsent(leader, _ -> new ArrayList<>()).add(write);
      }
    }
    byLeader.forEach(this::send);
    waiting.values().removeIf(PartitionWrite::isDone);
  }

  private void send(Node leader, List<PartitionWrite> writes) {
    OptionalInt limit = brokerClient.sizeLimits().requestBytes(leader);
    if (limit.isEmpty()) {
      passing = Errors.NETWORK_EXCEPTION;
      return;
    }
    List<PartitionWrite> fit = writes.stream().filter(one -> one.fit(limit.getAsInt())).toList();
    // These go first, so that all of a leader's partitions share one wait for their replicas.
    List<PartitionWrite> quick = fit.stream().filter(one -> !one.needsReplicas()).toList();
    Request request = new Request(limit.getAsInt(), quick.isEmpty() ? ALL_REPLICAS : LEADER);
    Map<TopicPartition, MemoryRecords> batches = new LinkedHashMap<>();
    for (PartitionWrite write : quick.isEmpty() ? fit : quick) {
      if (request.takes(write)) {
        batches.put(write.partition(), write.next());
        waiting.remove(write.partition());
      }
    }
    if (!batches.isEmpty()) {
      underWay.put(leader, request);
      calls.start(leader, request(batches, transactionalId, request.acks));
    }
  }

  private void receive(long waitMillis) {
    calls
        .awaitAny(waitMillis)
        .forEach((leader, answer) -> {
          Request request = requireNonNull(underWay.remove(leader));
          if (answer.isPresent()) {
            brokerClient.sizeLimits().answered(leader);
            take((ProduceResponse) answer.get(), request);
          } else {
            brokerClient.sizeLimits().unanswered(leader, request.bytes);
            passing = Errors.NETWORK_EXCEPTION;
          }
          request.writes.values().removeIf(PartitionWrite::isDone);
          waiting.putAll(request.writes);
        });
  }

  private void take(ProduceResponse answer, Request request) {
    for (var topic : answer.data().responses()) {
      for (var result : topic.partitionResponses()) {
        PartitionWrite write =
            requireNonNull(request.writes.get(new TopicPartition(topic.name(), result.index())));
        Errors error = Errors.forCode(result.errorCode());
        if (error == Errors.NONE) {
          write.stored(
              brokerClient.topicId(topic.name()),
              result.baseOffset(),
              request.acks == ALL_REPLICAS);
          retries.progressed();
        } else {
          if (!Retries.passes(error)) {
            write.rejected();
          }
          failed(write, error);
        }
      }
    }
  }

  private void failed(PartitionWrite write, Errors error) {
    if (Retries.passes(error)) {
      passing = passing == Errors.NETWORK_EXCEPTION ? passing : error;
    } else if (!write.handles(error)) {
      throw brokerClient.retries("write to " + write.partition()).fatal(error);
    }
  }

  static ProduceRequest.Builder request(
      Map<TopicPartition, MemoryRecords> batches, @Nullable String transactionalId, short acks) {
    Map<String, TopicProduceData> topics = new LinkedHashMap<>();
    batches.forEach((at, batch) ->
        topics
            .computeIfAbsent(at.topic(), name -> new TopicProduceData().setName(name))
            .partitionData()
            .add(new PartitionProduceData().setIndex(at.partition()).setRecords(batch)));
    var data = new ProduceRequestData().setAcks(acks).setTimeoutMs(REPLICATION_MILLIS);
    data.topicData().addAll(topics.values());
    return ProduceRequest.builder(data.setTransactionalId(transactionalId), true);
  }

  /** An internal topic goes first: if that is denied too, no table is to blame. */
  public static void refuseIfDenied(Map<TopicPartition, Errors> errors) {
    List<String> denied =
        errors.entrySet().stream()
            .filter(error -> error.getValue() == Errors.TOPIC_AUTHORIZATION_FAILED)
            .map(error -> error.getKey().topic())
            .distinct()
            .sorted(Comparator.comparing(topic -> !topic.contains("._")))
            .toList();
    if (!denied.isEmpty()) {
      throw new RefusedWriteException(denied, Errors.TOPIC_AUTHORIZATION_FAILED.exception());
    }
  }

  private static final class Request {
    private final Map<TopicPartition, PartitionWrite> writes = new LinkedHashMap<>();
    private final int roomBytes;
    private final short acks;
    private long bytes;

    Request(int limitBytes, short acks) {
      roomBytes = Math.min(limitBytes, REQUEST_BYTES);
      this.acks = acks;
    }

    /** Adds the write's next batch, if there is room. */
    boolean takes(PartitionWrite write) {
      TopicPartition partition = write.partition();
      long addedBytes =
          (long) write.next().sizeInBytes() + partition.topic().length() + ENTRY_BYTES;
      if (bytes > 0 && bytes + addedBytes > roomBytes) {
        return false;
      }
      bytes += addedBytes;
      write.sent();
      writes.put(partition, write);
      return true;
    }
  }
}
