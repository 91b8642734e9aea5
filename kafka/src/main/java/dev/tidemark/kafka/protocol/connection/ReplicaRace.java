package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.bytes.Slice;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Fetches one record from whichever replica gives it first. The leader is asked alone, and each
 * follower only once those before it have failed or are late. So a slow or frozen broker costs a
 * moment, and a sound one no second request.
 *
 * <p>A follower may be behind, or hold what Kafka has since dropped. So this is only for a record
 * that its reader can recognise, and finding none proves nothing.
 */
public final class ReplicaRace {
  /** Above the time that a chunk takes on a sound link, and a small part of the lag allowed. */
  private static final int LATE_MILLIS = 300;

  /** The first version that a follower answers. */
  private static final short FOLLOWER_VERSION = 11;

  private final BrokerClient brokerClient;
  private final TopicPartition partition;
  private final long offset;
  private final Predicate<Slice> isWanted;
  private final Calls calls;

  private ReplicaRace(
      BrokerClient brokerClient, TopicPartition partition, long offset, Predicate<Slice> isWanted) {
    this.brokerClient = brokerClient;
    this.partition = partition;
    this.offset = offset;
    this.isWanted = isWanted;
    calls = brokerClient.calls();
  }

  /** For a record that is alone in its batch. Each replica is asked once at most. */
  public static Optional<Slice> fetch(
      BrokerClient brokerClient, TopicPartition partition, long offset, Predicate<Slice> isWanted) {
    Node leader = brokerClient.leaders(List.of(partition)).get(partition);
    if (leader == null) {
      return Optional.empty();
    }
    ReplicaRace race = new ReplicaRace(brokerClient, partition, offset, isWanted);
    try {
      return race.ask(leader, Fetches.FETCH_VERSION).or(() -> race.goOnBeside(leader));
    } finally {
      race.calls.abandon();
    }
  }

  private Optional<Slice> goOnBeside(Node leader) {
    Optional<Slice> found = Optional.empty();
    for (Node follower : isLarge() ? List.<Node>of() : followers(leader)) {
      if (found.isEmpty() && !isLarge()) {
        found = ask(follower, FOLLOWER_VERSION);
      }
    }
    while (found.isEmpty() && !calls.isEmpty() && !isTooLargeForAll()) {
      found = await();
    }
    return found;
  }

  private List<Node> followers(Node leader) {
    List<Node> others =
        brokerClient.findBrokers().stream().filter(one -> one.id() != leader.id()).toList();
    if (others.isEmpty()) {
      return others;
    }
    List<Integer> replicas =
        TopicMetadata.replicas(brokerClient, partition.topic())
            .getOrDefault(partition.partition(), List.of());
    return others.stream().filter(one -> replicas.contains(one.id())).toList();
  }

  private Optional<Slice> ask(Node replica, short version) {
    var wanted = Map.of(partition, Fetches.wanted(offset, 1));
    calls.start(replica, FetchRequest.Builder.forConsumer(version, 0, 1, wanted));
    return await();
  }

  private Optional<Slice> await() {
    return calls.awaitAny(LATE_MILLIS).values().stream()
        .flatMap(answer -> answer.flatMap(this::record).stream())
        .findFirst();
  }

  /** Whether an answer has begun to arrive of which the heap has room for only one. */
  private static boolean isLarge() {
    return LargeRowLock.isHeld();
  }

  private boolean isTooLargeForAll() {
    return isLarge() && calls.count() > 1;
  }

  private Optional<Slice> record(AbstractResponse answer) {
    try {
      return ((FetchResponse) answer)
          .data().responses().stream()
              .flatMap(topic -> topic.partitions().stream())
              .flatMap(
                  result -> Fetches.parse(FetchResponse.recordsOrFail(result), offset).stream())
              .findFirst()
              .map(Fetches.Fetched::value)
              .filter(isWanted);
    } catch (DamagedDataException e) {
      return Optional.empty();
    }
  }
}
