package dev.tidemark.kafka.protocol.connection;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.utils.Utils;

/**
 * Which brokers each broker counts as alive, and what follows from that. Safe to share between
 * threads.
 *
 * <p>A broker that is cut off from the controllers goes on with its old list, and no count outvotes
 * it, as most may be cut off. So one broker's word is enough to call another lost, unless that one
 * says the same of it.
 */
final class BrokerViews {
  /** Longer than the 9 s after which Kafka gives up a broker that has really died. */
  private static final long UNREACHED_MILLIS = 10_000;

  /** What has only waited for a broker's replicas ends within this of that broker's loss. */
  private static final long SETTLE_NANOS = Duration.ofMillis(500).toNanos();

  /** When the first and the last of some unanswered questions in a row were asked. */
  private record Silence(long fromMillis, long toMillis) {}

  /** Every broker that has ever been listed. */
  private final SortedMap<Integer, Node> known = new TreeMap<>();

  /** What each broker has listed, if it has answered its last question. */
  private final Map<Integer, Set<Integer>> lists = new HashMap<>();

  private final Map<Integer, Silence> silences = new HashMap<>();
  private volatile Set<Integer> lost = Set.of();
  private volatile long lossNanos = System.nanoTime();

  /** Returns whether the broker has changed its list. */
  synchronized boolean answered(int broker, Collection<Node> listed) {
    listed.forEach(one -> known.put(one.id(), one));
    Set<Integer> ids = listed.stream().map(Node::id).collect(toSet());
    Set<Integer> before = lists.put(broker, ids);
    silences.remove(broker);
    conclude();
    return before != null && !before.equals(ids);
  }

  synchronized void wasSilent(int broker, long askedMillis) {
    lists.remove(broker);
    silences.merge(
        broker,
        new Silence(askedMillis, askedMillis),
        (first, _) -> new Silence(first.fromMillis(), askedMillis));
    conclude();
  }

  /** For when no broker can be asked. */
  synchronized void forget() {
    lists.clear();
    conclude();
  }

  private void conclude() {
    // One that is starting or fenced leaves itself out, and may not know the others yet.
    lists.entrySet().removeIf(list -> !list.getValue().contains(list.getKey()));
    silences.keySet().removeIf(broker -> lists.isEmpty() || !isListedByAll(broker));
    Set<Integer> leftOut = known.keySet().stream().filter(this::isLeftOut).collect(toSet());
    if (!lost.containsAll(leftOut)) {
      lossNanos = System.nanoTime();
    }
    lost = leftOut;
  }

  private boolean isListedByAll(int broker) {
    return lists.values().stream().allMatch(list -> list.contains(broker));
  }

  private boolean isLeftOut(int broker) {
    return lists.getOrDefault(broker, lists.keySet()).stream()
        .map(lists::get)
        .anyMatch(list -> list != null && !list.contains(broker));
  }

  /** The ids of the brokers that Kafka has given up. Does not wait. */
  Set<Integer> lost() {
    return lost;
  }

  /** Whether all that the latest loss has held up has had time to go on. Does not wait. */
  boolean isSettled() {
    return System.nanoTime() - lossNanos >= SETTLE_NANOS;
  }

  /** Whether a broker besides these has been lost, and {@link #isSettled that has settled}. */
  boolean hasLostBesides(Set<Integer> brokers) {
    return !brokers.containsAll(lost) && isSettled();
  }

  /** Those that any broker lists. */
  synchronized List<Node> listed() {
    return known.values().stream()
        .filter(broker -> lists.values().stream().anyMatch(list -> list.contains(broker.id())))
        .toList();
  }

  /**
   * One that has long been silent here, though the others count it as alive. Kafka moves no
   * partition away from such a broker, so the work has to leave this process.
   */
  synchronized Optional<Node> unreached() {
    return known.values().stream()
        .filter(broker ->
            silences.get(broker.id()) instanceof Silence(long fromMillis, long toMillis)
                && toMillis - fromMillis >= UNREACHED_MILLIS)
        .findFirst();
  }

  /** Where a new client may begin: at these addresses and the living brokers', but no lost one. */
  synchronized String bootstrap(String configured) {
    Set<String> avoided = addresses(lost).collect(toSet());
    return Stream.concat(addresses(lists.keySet()), Stream.of(configured.split(",", -1)))
        .map(String::strip)
        .filter(address -> !address.isEmpty() && !avoided.contains(address))
        .distinct()
        .collect(collectingAndThen(joining(","), left -> left.isEmpty() ? configured : left));
  }

  private Stream<String> addresses(Set<Integer> brokers) {
    return known.values().stream()
        .filter(broker -> brokers.contains(broker.id()))
        .map(broker -> Utils.formatAddress(broker.host(), broker.port()));
  }
}
