package dev.tidemark.kafka.protocol.send;

import static java.util.Objects.requireNonNull;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.kafka.protocol.connection.OffsetLookup;
import dev.tidemark.kafka.protocol.connection.Retries;
import dev.tidemark.kafka.protocol.connection.UnmadePartitions;
import dev.tidemark.merge.delivery.Manifest;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData.PartitionResponse;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.DescribeProducersResponse;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.apache.kafka.common.requests.WriteTxnMarkersResponse;

/**
 * Finds the partitions in which a transaction is open, and ends it there directly.
 *
 * <p>Kafka 4.4 skips the commit or abort marker of a partition that has no leader just then, as
 * happens while a lone broker starts. The records then hang: they hide all later ones from
 * consumers, and would share the fate of the next transaction in that partition.
 */
final class TransactionMarkers {
  /** Records of this producer from {@code startOffset} on have no marker. */
  record Open(
      TopicPartition partition,
      long producerId,
      int producerEpoch,
      int coordinatorEpoch,
      long startOffset) {
    /** As a fence's abort markers name it. */
    Open fenced() {
      return new Open(partition, producerId, producerEpoch + 1, coordinatorEpoch, startOffset);
    }
  }

  /**
   * What some partitions know of those that have written there.
   *
   * @param epochs the latest producer epoch of each producer id
   * @param ids the producer ids that each partition knows
   */
  record Producers(Set<Open> open, Map<Long, Integer> epochs, Map<TopicPartition, Set<Long>> ids) {
    Set<Open> openOf(long producerId) {
      return open.stream()
          .filter(one -> one.producerId() == producerId)
          .collect(Collectors.toCollection(HashSet::new));
    }
  }

  private final BrokerClient brokerClient;

  TransactionMarkers(BrokerClient brokerClient) {
    this.brokerClient = brokerClient;
  }

  /**
   * What is left out stays closed whichever replica leads next. Waits for partitions that have no
   * leader, or a marker that is not replicated, and passes over those that are missing, denied or
   * unmade.
   */
  Set<Open> missing(Collection<TopicPartition> partitions, long producerId) {
    return missing(partitions, producerId, _ -> {});
  }

  /** {@code unseen} is given each partition in which a denial may hide an open transaction. */
  Set<Open> missing(
      Collection<TopicPartition> partitions, long producerId, Consumer<TopicPartition> unseen) {
    return producers(partitions, unseen).openOf(producerId);
  }

  /** As {@link #missing}, for every producer. */
  Producers producers(Collection<TopicPartition> partitions, Consumer<TopicPartition> unseen) {
    Producers found = new Producers(new HashSet<>(), new HashMap<>(), new HashMap<>());
    Set<TopicPartition> left = new HashSet<>(partitions);
    Retries retries = brokerClient.retries("look for open transactions");
    while (!left.isEmpty()) {
      left.retainAll(brokerClient.existing(left, unseen));
      // In this order, each transaction below the end shows as open, is stable, or waits for its
      // marker to be replicated.
      Map<TopicPartition, Long> ends = OffsetLookup.END.ask(brokerClient, left).offsets();
      Map<TopicPartition, PartitionResponse> described = describe(ends.keySet());
      OffsetLookup.Answer stable = OffsetLookup.STABLE.ask(brokerClient, left);
      described.forEach((partition, result) -> {
        List<Open> all = openIn(partition, result);
        long closedBelow =
            all.stream()
                .mapToLong(Open::startOffset)
                .reduce(requireNonNull(ends.get(partition)), Math::min);
        boolean isStable = stable.offsets().getOrDefault(partition, -1L) >= closedBelow;
        if (result.errorCode() == Errors.TOPIC_AUTHORIZATION_FAILED.code()) {
          left.remove(partition);
          if (!isStable) {
            unseen.accept(partition);
          }
        } else if (result.errorCode() == Errors.NONE.code() && isStable) {
          left.remove(partition);
          found.open().addAll(all);
          found
              .ids()
              .put(
                  partition,
                  result.activeProducers().stream()
                      .map(ProducerState::producerId)
                      .collect(Collectors.toSet()));
          result
              .activeProducers()
              .forEach(
                  one -> found.epochs().merge(one.producerId(), one.producerEpoch(), Math::max));
        }
      });
      List<TopicPartition> unanswered =
          left.stream().filter(one -> !ends.containsKey(one)).toList();
      left.removeAll(UnmadePartitions.among(brokerClient, unanswered));
      if (!left.isEmpty()) {
        boolean answered = stable.offsets().keySet().containsAll(left);
        retries.failed(answered ? Errors.NOT_ENOUGH_REPLICAS : stable.error());
      }
    }
    return found;
  }

  /** Whether a leader that answers has had a marker or a record of a later producer epoch. */
  boolean haveFenced(Set<TopicPartition> partitions, Manifest.Producer producer) {
    return describe(partitions).values().stream()
        .flatMap(result -> result.activeProducers().stream())
        .anyMatch(state ->
            state.producerId() == producer.id() && state.producerEpoch() > producer.epoch());
  }

  /** Whether a leader that answers has a transaction of this producer epoch open. */
  boolean haveOpen(Set<TopicPartition> partitions, Manifest.Producer producer) {
    return describe(partitions).entrySet().stream()
        .flatMap(one -> openIn(one.getKey(), one.getValue()).stream())
        .anyMatch(open ->
            producer.equals(new Manifest.Producer(open.producerId(), open.producerEpoch())));
  }

  private Map<TopicPartition, PartitionResponse> describe(Set<TopicPartition> partitions) {
    Map<TopicPartition, PartitionResponse> described = new HashMap<>();
    var leaders = brokerClient.leaders(partitions);
    for (var answer : brokerClient.callLeaders(leaders, TransactionMarkers::question)) {
      for (var topic : ((DescribeProducersResponse) answer).data().topics()) {
        for (PartitionResponse result : topic.partitions()) {
          described.put(new TopicPartition(topic.name(), result.partitionIndex()), result);
        }
      }
    }
    return described;
  }

  private static List<Open> openIn(TopicPartition partition, PartitionResponse result) {
    return result.activeProducers().stream()
        .filter(state -> state.currentTxnStartOffset() >= 0)
        .map(state ->
            new Open(
                partition,
                state.producerId(),
                state.producerEpoch(),
                state.coordinatorEpoch(),
                state.currentTxnStartOffset()))
        .toList();
  }

  /**
   * Only for a producer epoch that writes no more, as a late copy would end its next transaction.
   */
  void write(Open open, boolean commit) {
    write(List.of(open), commit);
  }

  /** As above, with one request to each leader. No two are in one partition. */
  void write(Collection<Open> all, boolean commit) {
    Map<TopicPartition, Open> left =
        all.stream().collect(Collectors.toMap(Open::partition, one -> one));
    Retries retries = brokerClient.retries("end a transaction that Kafka has left open");
    while (!left.isEmpty()) {
      Errors error = Errors.NETWORK_EXCEPTION;
      for (AbstractResponse answer :
          brokerClient.callLeaders(
              brokerClient.leaders(left.keySet()),
              led -> request(led.stream().map(left::get).toList(), commit))) {
        for (var marker : ((WriteTxnMarkersResponse) answer).data().markers()) {
          for (var topic : marker.topics()) {
            for (var result : topic.partitions()) {
              if (result.errorCode() == Errors.NONE.code()) {
                left.remove(new TopicPartition(topic.name(), result.partitionIndex()));
              } else {
                error = Errors.forCode(result.errorCode());
                retries.requirePatience(error);
              }
            }
          }
        }
      }
      if (!left.isEmpty()) {
        retries.failed(error);
      }
    }
  }

  /** A broker answers for each producer id once, so all its partitions are in one entry. */
  private static WriteTxnMarkersRequest.Builder request(List<Open> all, boolean commit) {
    Open first = all.getFirst();
    var marker =
        new WriteTxnMarkersRequestData.WritableTxnMarker()
            .setProducerId(first.producerId())
            .setProducerEpoch((short) first.producerEpoch())
            .setCoordinatorEpoch(first.coordinatorEpoch())
            .setTransactionResult(commit);
    for (Open open : all) {
      // The others go in a later request.
      if (open.producerId() == first.producerId()
          && open.producerEpoch() == first.producerEpoch()
          && open.coordinatorEpoch() == first.coordinatorEpoch()) {
        marker
            .topics()
            .add(
                new WriteTxnMarkersRequestData.WritableTxnMarkerTopic()
                    .setName(open.partition().topic())
                    .setPartitionIndexes(List.of(open.partition().partition())));
      }
    }
    return new WriteTxnMarkersRequest.Builder(
        new WriteTxnMarkersRequestData().setMarkers(List.of(marker)));
  }

  /** As {@link #write}. Returns false if this user may not, or the server lacks the request. */
  boolean writeIfAllowed(Collection<Open> all, boolean commit) {
    try {
      write(all, commit);
      return true;
    } catch (PipelineException e) {
      if (e.getCause() instanceof ClusterAuthorizationException
          || e.getCause() instanceof UnsupportedVersionException) {
        return false;
      }
      throw e;
    }
  }

  static PipelineException needsTheRight(Open open) {
    return new PipelineException(
        "Kafka has left a transaction open in %s, and will never end it; grant ALTER on the cluster, so that Tidemark can"
            .formatted(open.partition()));
  }

  private static DescribeProducersRequest.Builder question(List<TopicPartition> partitions) {
    var request = new DescribeProducersRequest.Builder(new DescribeProducersRequestData());
    partitions.forEach(at -> request.addTopic(at.topic()).partitionIndexes().add(at.partition()));
    return request;
  }
}
