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
import java.util.function.BiConsumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/**
 * Writes batches to some partitions, and waits until all in-sync replicas have them. A batch that a
 * topic refuses is sent in parts, until they pass or one record is to blame.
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

  /** Without a producer id, a batch whose answer was lost may be stored twice. */
  public Appends(
      BrokerClient brokerClient, @Nullable String transactionalId, Runnable recreateTopics) {
    this.brokerClient = brokerClient;
    this.transactionalId = transactionalId;
    this.recreateTopics = recreateTopics;
  }

  /**
   * Returns the offset of each batch's first record.
   *
   * @throws RefusedWriteException if trying again would not help
   */
  public Map<TopicPartition, Long> append(Map<TopicPartition, MemoryRecords> batches) {
    Map<TopicPartition, Deque<MemoryRecords>> queues = new LinkedHashMap<>();
    batches.forEach((partition, batch) -> queues.put(partition, new ArrayDeque<>(List.of(batch))));
    Map<TopicPartition, Long> offsets = new HashMap<>();
    offer(queues, (_, _) -> {})
        .forEach((partition, outcome) -> offsets.put(partition, outcome.orThrow().offset()));
    return offsets;
  }

  /**
   * Empties the queues, in rounds of one batch for each partition, so that a retry cannot reorder
   * anything. A refusal ends only its own partition's write.
   *
   * @param listener hears of a partition's records, in order, once they are replicated
   */
  public Map<TopicPartition, Outcome> offer(
      Map<TopicPartition, Deque<MemoryRecords>> queues,
      BiConsumer<TopicPartition, Written> listener) {
    List<PartitionWrite> all = new ArrayList<>();
    queues.forEach(
        (at, queue) -> all.add(new PartitionWrite(at, queue, part -> listener.accept(at, part))));
    List<PartitionWrite> left = new ArrayList<>(all);
    Retries retries = brokerClient.retries("write to Kafka").ifTopicIsMissing(recreateTopics);
    while (!left.isEmpty()) {
      // These go first, so that all partitions share one wait for their replicas.
      List<PartitionWrite> quick = left.stream().filter(write -> !write.needsReplicas()).toList();
      Errors error =
          quick.isEmpty() ? round(left, ALL_REPLICAS, retries) : round(quick, LEADER, retries);
      left.removeIf(PartitionWrite::isDone);
      if (error != Errors.NONE) {
        retries.failed(error);
      }
    }
    Map<TopicPartition, Outcome> outcomes = new LinkedHashMap<>();
    all.forEach(write -> outcomes.put(write.partition(), write.outcome()));
    return outcomes;
  }

  /** As {@link #append}, with no producer id, so a batch may be stored twice. */
  public Map<TopicPartition, Long> appendUnnumbered(Map<TopicPartition, EncodedBatch> batches) {
    Map<TopicPartition, MemoryRecords> sealed = new LinkedHashMap<>();
    batches.forEach((partition, batch) -> sealed.put(partition, batch.seal()));
    return append(sealed);
  }

  /** Sends one request to each leader, and returns an error that may pass, if there was one. */
  private Errors round(List<PartitionWrite> writes, short acks, Retries retries) {
    Errors passing = Errors.NONE;
    Map<TopicPartition, PartitionWrite> byPartition = new HashMap<>();
    writes.forEach(write -> byPartition.put(write.partition(), write));
    Map<TopicPartition, Node> leaders = brokerClient.leaders(byPartition.keySet());
    Map<Node, Request> requests = new HashMap<>();
    Map<Node, OptionalInt> limits = new HashMap<>();
    for (PartitionWrite write : writes) {
      Node leader = leaders.get(write.partition());
      OptionalInt limit =
          leader == null
              ? OptionalInt.empty()
              : limits.computeIfAbsent(leader, brokerClient.sizeLimits()::requestBytes);
      if (leader == null || limit.isEmpty()) {
        Errors error =
            leader == null ? brokerClient.absence(write.partition()) : Errors.NETWORK_EXCEPTION;
        passing = passes(write, error) ? error : passing;
      } else if (write.fit(limit.getAsInt())) {
        requests.computeIfAbsent(leader, _ -> new Request(limit.getAsInt())).offer(write);
      }
    }
    Map<Node, AbstractRequest.Builder<?>> builders = new HashMap<>();
    requests.forEach(
        (leader, one) -> builders.put(leader, request(one.batches, transactionalId, acks)));
    Map<Node, AbstractResponse> answers = brokerClient.call(builders);
    for (AbstractResponse answer : answers.values()) {
      for (var topic : ((ProduceResponse) answer).data().responses()) {
        for (var result : topic.partitionResponses()) {
          PartitionWrite write =
              requireNonNull(byPartition.get(new TopicPartition(topic.name(), result.index())));
          Errors error = Errors.forCode(result.errorCode());
          if (error == Errors.NONE) {
            write.stored(
                brokerClient.topicId(topic.name()), result.baseOffset(), acks == ALL_REPLICAS);
            retries.progressed();
          } else {
            if (!Retries.passes(error)) {
              write.rejected();
            }
            passing = passes(write, error) ? error : passing;
          }
        }
      }
    }
    requests.forEach((leader, request) -> {
      if (answers.containsKey(leader)) {
        brokerClient.sizeLimits().answered(leader);
      } else {
        brokerClient.sizeLimits().unanswered(leader, request.bytes);
      }
    });
    return answers.size() < requests.size() ? Errors.NETWORK_EXCEPTION : passing;
  }

  /** Deals with an error that does not pass. */
  private boolean passes(PartitionWrite write, Errors error) {
    if (Retries.passes(error)) {
      return true;
    } else if (!write.handles(error)) {
      throw brokerClient.retries("write to " + write.partition()).fatal(error);
    }
    return false;
  }

  static ProduceRequest.Builder request(
      Map<TopicPartition, MemoryRecords> batches, @Nullable String transactionalId) {
    return request(batches, transactionalId, ALL_REPLICAS);
  }

  private static ProduceRequest.Builder request(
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
    private final Map<TopicPartition, MemoryRecords> batches = new LinkedHashMap<>();
    private final int roomBytes;
    private long bytes;

    Request(int limitBytes) {
      roomBytes = Math.min(limitBytes, REQUEST_BYTES);
    }

    void offer(PartitionWrite write) {
      TopicPartition partition = write.partition();
      MemoryRecords batch = write.next();
      long addedBytes = (long) batch.sizeInBytes() + partition.topic().length() + ENTRY_BYTES;
      if (bytes > 0 && bytes + addedBytes > roomBytes) {
        return;
      }
      bytes += addedBytes;
      write.sent();
      batches.put(partition, batch);
    }
  }
}
