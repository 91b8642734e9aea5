package dev.tidemark.kafka.protocol.connection;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.common.RefusedWriteException;
import dev.tidemark.kafka.protocol.batch.BatchSplitter;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.merge.delivery.Written;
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
    offer(batches)
        .forEach((partition, outcome) -> offsets.put(partition, outcome.orThrow().offset()));
    return offsets;
  }

  /** As {@link #append}, but a refusal ends only its own partition's write. */
  public Map<TopicPartition, Outcome> offer(Map<TopicPartition, MemoryRecords> batches) {
    Map<TopicPartition, Write> all = new LinkedHashMap<>();
    batches.forEach((partition, batch) -> all.put(partition, new Write(partition, batch)));
    Map<TopicPartition, Write> left = new LinkedHashMap<>(all);
    Retries retries = brokerClient.retries("write to Kafka").ifTopicIsMissing(recreateTopics);
    while (!left.isEmpty()) {
      Errors error = round(left, retries);
      left.values().removeIf(write -> write.parts.isEmpty());
      if (error != Errors.NONE) {
        retries.failed(error);
      }
    }
    Map<TopicPartition, Outcome> outcomes = new LinkedHashMap<>();
    all.forEach((partition, write) -> outcomes.put(partition, write.outcome));
    return outcomes;
  }

  /** As {@link #append}, with no producer id, so a batch may be stored twice. */
  public Map<TopicPartition, Long> appendUnnumbered(Map<TopicPartition, EncodedBatch> batches) {
    Map<TopicPartition, MemoryRecords> sealed = new LinkedHashMap<>();
    batches.forEach((partition, batch) -> sealed.put(partition, batch.seal()));
    return append(sealed);
  }

  /** Sends one request to each leader, and returns an error that may pass, if there was one. */
  private Errors round(Map<TopicPartition, Write> left, Retries retries) {
    Errors passing = Errors.NONE;
    Map<TopicPartition, Node> leaders = brokerClient.leaders(left.keySet());
    Map<Node, Request> requests = new HashMap<>();
    Map<Node, OptionalInt> limits = new HashMap<>();
    for (Write write : left.values()) {
      Node leader = leaders.get(write.partition);
      OptionalInt limit =
          leader == null
              ? OptionalInt.empty()
              : limits.computeIfAbsent(leader, brokerClient.sizeLimits()::requestBytes);
      if (leader == null || limit.isEmpty()) {
        Errors error =
            leader == null ? brokerClient.absence(write.partition) : Errors.NETWORK_EXCEPTION;
        passing = write.passes(error) ? error : passing;
      } else if (write.fit(limit.getAsInt())) {
        requests.computeIfAbsent(leader, _ -> new Request(limit.getAsInt())).offer(write);
      }
    }
    Map<Node, AbstractRequest.Builder<?>> builders = new HashMap<>();
    requests.forEach((leader, one) -> builders.put(leader, request(one.batches, transactionalId)));
    Map<Node, AbstractResponse> answers = brokerClient.call(builders);
    for (AbstractResponse answer : answers.values()) {
      for (var topic : ((ProduceResponse) answer).data().responses()) {
        for (var result : topic.partitionResponses()) {
          Write write = requireNonNull(left.get(new TopicPartition(topic.name(), result.index())));
          Errors error = Errors.forCode(result.errorCode());
          if (error == Errors.NONE) {
            write.stored(result.baseOffset());
            retries.progressed();
          } else if (write.answeredWith(error)) {
            passing = error;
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

  static ProduceRequest.Builder request(
      Map<TopicPartition, MemoryRecords> batches, @Nullable String transactionalId) {
    Map<String, TopicProduceData> topics = new LinkedHashMap<>();
    batches.forEach((at, batch) ->
        topics
            .computeIfAbsent(at.topic(), name -> new TopicProduceData().setName(name))
            .partitionData()
            .add(new PartitionProduceData().setIndex(at.partition()).setRecords(batch)));
    var data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(REPLICATION_MILLIS);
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

  /** One partition's batch, of which the first part is sent next. */
  private final class Write {
    private final TopicPartition partition;
    private final Deque<MemoryRecords> parts = new ArrayDeque<>();
    private Outcome outcome = Outcome.NONE;

    /** How many copies of the first part have been sent, and may have been stored. */
    private int inDoubt;

    /** The smallest part that was too large. The next batch finds out anew, as limits change. */
    private int refusedBytes = Integer.MAX_VALUE;

    Write(TopicPartition partition, MemoryRecords batch) {
      this.partition = partition;
      parts.add(batch);
    }

    /**
     * Makes the first part fit a request, and smaller than any that the topic has refused if it can
     * be. Returns false if it is refused for that.
     */
    boolean fit(int requestBytes) {
      if (parts.getFirst().sizeInBytes() > requestBytes) {
        // The broker has hung up on it without reading it.
        inDoubt = 0;
      }
      refusedBytes = Math.min(refusedBytes, requestBytes);
      while (parts.getFirst().sizeInBytes() >= refusedBytes
          && BatchSplitter.records(parts.getFirst()) > 1) {
        cutFirst(parts.getFirst().sizeInBytes() / refusedBytes + 1);
      }
      if (parts.getFirst().sizeInBytes() > requestBytes) {
        refuse(Errors.MESSAGE_TOO_LARGE);
      }
      return !parts.isEmpty();
    }

    void stored(long offset) {
      long end = offset + BatchSplitter.records(parts.removeFirst());
      Written written = new Written(brokerClient.topicId(partition.topic()), offset, end);
      outcome = outcome.and(new Outcome(written, List.of(), null));
      inDoubt = 0;
    }

    /** Returns whether the error may pass. */
    boolean answeredWith(Errors error) {
      inDoubt -= Retries.passes(error) ? 0 : 1;
      return passes(error);
    }

    /** Deals with an error that does not pass. */
    boolean passes(Errors error) {
      if (Retries.passes(error)) {
        return true;
      } else if (OBJECTIONS.contains(error) && BatchSplitter.records(parts.getFirst()) > 1) {
        if (error != Errors.INVALID_RECORD) {
          refusedBytes = parts.getFirst().sizeInBytes();
        }
        cutFirst(2);
      } else if (OBJECTIONS.contains(error) || error == Errors.TOPIC_AUTHORIZATION_FAILED) {
        refuse(error);
      } else {
        throw brokerClient.retries("write to " + partition).fatal(error);
      }
      return false;
    }

    /** A transaction cannot go on without knowing whether it has a record, so it ends there. */
    private void refuse(Errors error) {
      var refusal = new RefusedWriteException(List.of(partition.topic()), error.exception());
      if (inDoubt > 0 && transactionalId != null) {
        throw refusal;
      }
      outcome = outcome.and(Outcome.leftOut(List.copyOf(parts), refusal));
      parts.clear();
    }

    private void cutFirst(int into) {
      BatchSplitter.cut(parts.removeFirst(), into).reversed().forEach(parts::addFirst);
    }
  }

  private static final class Request {
    private final Map<TopicPartition, MemoryRecords> batches = new LinkedHashMap<>();
    private final int roomBytes;
    private long bytes;

    Request(int limitBytes) {
      roomBytes = Math.min(limitBytes, REQUEST_BYTES);
    }

    void offer(Write write) {
      TopicPartition partition = write.partition;
      MemoryRecords batch = write.parts.getFirst();
      long addedBytes = (long) batch.sizeInBytes() + partition.topic().length() + ENTRY_BYTES;
      if (bytes > 0 && bytes + addedBytes > roomBytes) {
        return;
      }
      bytes += addedBytes;
      write.inDoubt++;
      batches.put(partition, batch);
    }
  }
}
