package dev.tidemark.kafka.protocol.connection;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.common.RefusedWriteException;
import dev.tidemark.kafka.protocol.batch.BatchSplitter;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/**
 * Writes one batch to each of some partitions, and waits until all in-sync replicas have them. A
 * batch that a topic refuses is sent in parts, until they pass or one record is to blame.
 */
public final class Appends {
  /** Far below the 100 MB that a stock broker takes. A larger batch travels alone. */
  private static final int REQUEST_BYTES = 16 << 20;

  /** What a request says of a batch, besides its topic's name. */
  private static final int ENTRY_BYTES = 32;

  private static final int REPLICATION_MILLIS = 10_000;

  /** Kafka's answers to what a batch holds. */
  private static final Set<Errors> OBJECTIONS =
      Set.of(Errors.MESSAGE_TOO_LARGE, Errors.RECORD_LIST_TOO_LARGE, Errors.INVALID_RECORD);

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
    Map<TopicPartition, Long> offsets = new HashMap<>();
    Map<TopicPartition, Deque<MemoryRecords>> left = new LinkedHashMap<>();
    batches.forEach((partition, batch) -> left.put(partition, new ArrayDeque<>(List.of(batch))));
    Retries retries = brokerClient.retries("write to Kafka").ifTopicIsMissing(recreateTopics);
    while (!left.isEmpty()) {
      Errors error = round(left, offsets, retries);
      if (error != Errors.NONE) {
        retries.failed(error);
      }
    }
    return offsets;
  }

  /** As {@link #append}, with no producer id, so a batch may be stored twice. */
  public Map<TopicPartition, Long> appendUnnumbered(Map<TopicPartition, EncodedBatch> batches) {
    Map<TopicPartition, MemoryRecords> sealed = new LinkedHashMap<>();
    batches.forEach((partition, batch) -> sealed.put(partition, batch.seal()));
    return append(sealed);
  }

  /** Sends one request to each leader, and returns an error that may pass, if there was one. */
  private Errors round(
      Map<TopicPartition, Deque<MemoryRecords>> left,
      Map<TopicPartition, Long> offsets,
      Retries retries) {
    Errors passing = Errors.NONE;
    Map<TopicPartition, Node> leaders = brokerClient.leaders(left.keySet());
    Map<Node, Request> requests = new HashMap<>();
    Map<Node, OptionalInt> limits = new HashMap<>();
    Map<TopicPartition, Errors> errors = new HashMap<>();
    for (Map.Entry<TopicPartition, Deque<MemoryRecords>> batch : left.entrySet()) {
      Node leader = leaders.get(batch.getKey());
      if (leader == null) {
        passing = brokerClient.absence(batch.getKey());
        errors.put(batch.getKey(), passing);
        continue;
      }
      OptionalInt limit = limits.computeIfAbsent(leader, brokerClient.sizeLimits()::requestBytes);
      if (limit.isEmpty()) {
        passing = Errors.NETWORK_EXCEPTION;
      } else {
        TopicPartition partition = batch.getKey();
        requests
            .computeIfAbsent(leader, _ -> new Request(limit.getAsInt()))
            .offer(partition, fitting(partition, batch.getValue(), limit.getAsInt()));
      }
    }
    refuseIfDenied(errors);
    Map<Node, AbstractRequest.Builder<?>> builders = new HashMap<>();
    requests.forEach((leader, request) -> builders.put(leader, request.builder()));
    Map<Node, AbstractResponse> answers = brokerClient.call(builders);
    Map<TopicPartition, PartitionProduceResponse> results = new LinkedHashMap<>();
    for (AbstractResponse answer : answers.values()) {
      for (var topic : ((ProduceResponse) answer).data().responses()) {
        for (var result : topic.partitionResponses()) {
          TopicPartition partition = new TopicPartition(topic.name(), result.index());
          results.put(partition, result);
          errors.put(partition, Errors.forCode(result.errorCode()));
        }
      }
    }
    refuseIfDenied(errors);
    for (Map.Entry<TopicPartition, PartitionProduceResponse> entry : results.entrySet()) {
      TopicPartition partition = entry.getKey();
      PartitionProduceResponse result = entry.getValue();
      Errors error = Errors.forCode(result.errorCode());
      Deque<MemoryRecords> parts = requireNonNull(left.get(partition));
      if (error == Errors.NONE) {
        parts.removeFirst();
        if (parts.isEmpty()) {
          left.remove(partition);
        }
        offsets.putIfAbsent(partition, result.baseOffset());
        retries.progressed();
      } else if (Retries.passes(error)) {
        passing = error;
      } else if (OBJECTIONS.contains(error)) {
        narrow(partition, parts, error);
      } else {
        throw brokerClient.retries("write to " + partition).fatal(error);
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
      throw new RefusedWriteException(denied, null, Errors.TOPIC_AUTHORIZATION_FAILED.exception());
    }
  }

  private void narrow(TopicPartition partition, Deque<MemoryRecords> parts, Errors error) {
    MemoryRecords refused = parts.getFirst();
    if (BatchSplitter.records(refused) == 1) {
      throw new RefusedWriteException(
          partition.topic(), BatchSplitter.table(refused), error.exception());
    }
    if (error != Errors.INVALID_RECORD) {
      brokerClient.refusedBytes().merge(partition.topic(), refused.sizeInBytes(), Math::min);
    }
    cutFirst(parts, 2);
  }

  /**
   * The next part to send, which fits a request, and is smaller than any that the topic has refused
   * if it can be.
   */
  private MemoryRecords fitting(
      TopicPartition partition, Deque<MemoryRecords> parts, int requestBytes) {
    int refusedBytes =
        Math.min(
            requestBytes,
            brokerClient.refusedBytes().getOrDefault(partition.topic(), Integer.MAX_VALUE));
    while (parts.getFirst().sizeInBytes() >= refusedBytes
        && BatchSplitter.records(parts.getFirst()) > 1) {
      cutFirst(parts, parts.getFirst().sizeInBytes() / refusedBytes + 1);
    }
    if (parts.getFirst().sizeInBytes() > requestBytes) {
      throw new RefusedWriteException(
          partition.topic(),
          BatchSplitter.table(parts.getFirst()),
          Errors.MESSAGE_TOO_LARGE.exception());
    }
    return parts.getFirst();
  }

  private static void cutFirst(Deque<MemoryRecords> parts, int into) {
    BatchSplitter.cut(parts.removeFirst(), into).reversed().forEach(parts::addFirst);
  }

  private final class Request {
    private final Map<String, ProduceRequestData.TopicProduceData> topics = new LinkedHashMap<>();
    private final int roomBytes;
    private long bytes;

    Request(int limitBytes) {
      roomBytes = Math.min(limitBytes, REQUEST_BYTES);
    }

    void offer(TopicPartition partition, MemoryRecords batch) {
      long addedBytes = (long) batch.sizeInBytes() + partition.topic().length() + ENTRY_BYTES;
      if (bytes > 0 && bytes + addedBytes > roomBytes) {
        return;
      }
      bytes += addedBytes;
      topics
          .computeIfAbsent(
              partition.topic(), name -> new ProduceRequestData.TopicProduceData().setName(name))
          .partitionData()
          .add(
              new ProduceRequestData.PartitionProduceData()
                  .setIndex(partition.partition())
                  .setRecords(batch));
    }

    ProduceRequest.Builder builder() {
      ProduceRequestData data =
          new ProduceRequestData()
              .setAcks((short) -1)
              .setTimeoutMs(REPLICATION_MILLIS)
              .setTransactionalId(transactionalId)
              .setTopicData(
                  new ProduceRequestData.TopicProduceDataCollection(topics.values().iterator()));
      return ProduceRequest.builder(data, true);
    }
  }
}
