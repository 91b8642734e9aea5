package dev.tidemark.kafka.connection;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/** Writes one batch to each of some partitions, and waits until all in-sync replicas have them. */
public final class Appends {
  /** Far below the 100 MB that a stock broker takes. A larger batch travels alone. */
  private static final int REQUEST_BYTES = 16 << 20;

  private static final int REPLICATION_MILLIS = 10_000;

  private final Link link;
  private final @Nullable String transactionalId;
  private final Runnable recreateTopics;

  /** Without a transactional id, a batch whose answer was lost may be stored twice. */
  public Appends(Link link, @Nullable String transactionalId, Runnable recreateTopics) {
    this.link = link;
    this.transactionalId = transactionalId;
    this.recreateTopics = recreateTopics;
  }

  /** Returns the offset of each batch's first record. */
  public Map<TopicPartition, Long> append(Map<TopicPartition, MemoryRecords> batches) {
    Map<TopicPartition, Long> offsets = new HashMap<>();
    Map<TopicPartition, MemoryRecords> left = new LinkedHashMap<>(batches);
    Attempts attempts = link.attempts("write to Kafka").ifTopicIsMissing(recreateTopics);
    while (!left.isEmpty()) {
      int before = left.size();
      Errors error = round(left, offsets);
      if (left.size() < before) {
        attempts.progressed();
      }
      if (error != Errors.NONE) {
        attempts.failed(error);
      }
    }
    return offsets;
  }

  /** Sends one request to each leader, and returns an error that may pass, if there was one. */
  private Errors round(Map<TopicPartition, MemoryRecords> left, Map<TopicPartition, Long> offsets) {
    Errors passing = Errors.NONE;
    Map<TopicPartition, Node> leaders = link.leaders(left.keySet());
    Map<Node, Request> requests = new HashMap<>();
    for (Map.Entry<TopicPartition, MemoryRecords> batch : left.entrySet()) {
      Node leader = leaders.get(batch.getKey());
      if (leader == null) {
        passing = link.absence(batch.getKey());
      } else {
        requests
            .computeIfAbsent(leader, _ -> new Request())
            .offer(batch.getKey(), batch.getValue());
      }
    }
    Map<Node, AbstractRequest.Builder<?>> builders = new HashMap<>();
    requests.forEach((leader, request) -> builders.put(leader, request.builder()));
    Map<Node, AbstractResponse> answers = link.call(builders);
    for (AbstractResponse answer : answers.values()) {
      for (var topic : ((ProduceResponse) answer).data().responses()) {
        for (var result : topic.partitionResponses()) {
          TopicPartition partition = new TopicPartition(topic.name(), result.index());
          Errors error = Errors.forCode(result.errorCode());
          if (error == Errors.NONE) {
            left.remove(partition);
            offsets.put(partition, result.baseOffset());
          } else if (Attempts.passes(error)) {
            passing = error;
          } else {
            throw link.attempts("write to " + partition).fatal(error);
          }
        }
      }
    }
    return answers.size() < requests.size() ? Errors.NETWORK_EXCEPTION : passing;
  }

  private final class Request {
    private final Map<String, ProduceRequestData.TopicProduceData> topics = new LinkedHashMap<>();
    private long bytes;

    void offer(TopicPartition partition, MemoryRecords batch) {
      if (bytes > 0 && bytes + batch.sizeInBytes() > REQUEST_BYTES) {
        return;
      }
      bytes += batch.sizeInBytes();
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
