package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/**
 * Requests that are sent once. A partition with one replica gets no other leader while its broker
 * is down, so the way on is another partition, and not another try.
 */
public final class SingleRequests {
  /** The last that needs no topic id. */
  private static final short FETCH_VERSION = 10;

  private static final int WRITE_MILLIS = 10_000;

  /** With no error and no value, the record is gone or damaged. */
  private record Answer(Errors error, Optional<Slice> value) {}

  private SingleRequests() {}

  /** Sends the batch to these partitions' leaders, which all differ. Returns what they stored. */
  public static Map<TopicPartition, Long> produce(
      BrokerClient brokerClient, Map<TopicPartition, Node> leaders, EncodedBatch batch) {
    MemoryRecords sealed = batch.seal();
    Map<Node, AbstractRequest.Builder<?>> requests = new HashMap<>();
    leaders.forEach((partition, leader) -> {
      var data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(WRITE_MILLIS);
      var records =
          new ProduceRequestData.PartitionProduceData()
              .setIndex(partition.partition())
              .setRecords(sealed);
      data.topicData()
          .add(
              new ProduceRequestData.TopicProduceData()
                  .setName(partition.topic())
                  .setPartitionData(List.of(records)));
      requests.put(leader, ProduceRequest.builder(data, true));
    });
    var answers = brokerClient.call(requests);
    Map<TopicPartition, Long> offsets = new HashMap<>();
    leaders.forEach((partition, leader) -> {
      if (answers.get(leader) instanceof ProduceResponse answer) {
        var result = answer.data().responses().iterator().next().partitionResponses().getFirst();
        if (result.errorCode() == Errors.NONE.code()) {
          offsets.put(partition, result.baseOffset());
        }
      }
    });
    return offsets;
  }

  /**
   * The first of a record's copies that is intact, or empty if all are gone for good. While one
   * cannot be reached, it goes round them for as long as {@code retries} allows.
   *
   * @param left each copy's offset. Those found gone are removed, and the caller may remove others.
   */
  public static Optional<Slice> fetchAny(
      BrokerClient brokerClient,
      Map<TopicPartition, Long> left,
      Predicate<Slice> isIntact,
      Retries retries) {
    while (!left.isEmpty()) {
      Errors passing = Errors.NONE;
      for (var copy : new LinkedHashMap<>(left).entrySet()) {
        Answer answer = fetch(brokerClient, copy.getKey(), copy.getValue());
        if (answer.value().filter(isIntact).isPresent()) {
          return answer.value();
        } else if (answer.error() == Errors.NONE) {
          left.remove(copy.getKey());
        } else {
          passing = answer.error();
        }
      }
      if (passing != Errors.NONE) {
        retries.failed(passing);
      }
    }
    return Optional.empty();
  }

  /** For a record that is alone in its batch. */
  private static Answer fetch(BrokerClient brokerClient, TopicPartition partition, long offset) {
    Node leader = brokerClient.leaders(List.of(partition)).get(partition);
    var wanted = new FetchRequest.PartitionData(Uuid.ZERO_UUID, offset, -1, 1, Optional.empty());
    var request = FetchRequest.Builder.forConsumer(FETCH_VERSION, 0, 1, Map.of(partition, wanted));
    if (!(brokerClient.call(leader, request) instanceof FetchResponse answer)) {
      return failure(leader == null ? brokerClient.absence(partition) : Errors.NETWORK_EXCEPTION);
    }
    var result = Fetches.only(answer);
    return switch (Errors.forCode(result.errorCode())) {
      case NONE -> new Answer(Errors.NONE, first(FetchResponse.recordsOrFail(result)));
      case OFFSET_OUT_OF_RANGE -> new Answer(Errors.NONE, Optional.empty());
      case Errors error -> failure(error);
    };
  }

  private static Answer failure(Errors error) {
    return new Answer(error, Optional.empty());
  }

  private static Optional<Slice> first(Records stored) {
    List<ByteBuffer> values = new ArrayList<>();
    try {
      for (RecordBatch batch : stored.batches()) {
        StoredRecords.visit(batch, record -> record.hasValue() && !values.add(record.value()));
      }
    } catch (DamagedDataException e) {
      return Optional.empty();
    }
    return values.stream()
        .findFirst()
        .map(one -> new Slice(one.array(), one.arrayOffset() + one.position(), one.remaining()));
  }
}
