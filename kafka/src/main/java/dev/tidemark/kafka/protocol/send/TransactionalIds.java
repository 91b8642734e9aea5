package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.merge.delivery.Manifest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.apache.kafka.common.TopicPartition;

/**
 * One owner's hold on all of a shard's transactional ids: {@code id}, {@code id-spare}, {@code
 * id-spare-2} and so on.
 *
 * <p>Kafka can leave an id stuck for good, in a commit whose markers a partition refuses. Nobody
 * can fence that id, or write under it. So an owner goes through the ids in order, passes over the
 * stuck ones and fences the others. The first two that it has fenced are its main id and its spare.
 * It goes on to the last id that Kafka knows, as a stuck id can come free while a later one is in
 * use. See journal/stuck-transactional-ids.md.
 */
public final class TransactionalIds {
  private final List<ProducerFencer> fencers = new ArrayList<>();
  private final List<ProducerEpoch> held = new ArrayList<>();

  /** Fences earlier owners, and returns once their last transaction is settled everywhere. */
  public TransactionalIds(
      BrokerClient brokerClient, String first, int timeoutMillis, ProducerFencer.Past past) {
    List<ProducerFencer> stuck = new ArrayList<>();
    for (int index = 0; ; index++) {
      var fencer = new ProducerFencer(brokerClient, name(first, index), past);
      if (held.size() >= 2 && !fencer.isKnown()) {
        break;
      }
      fencers.add(fencer);
      fencer.raise(timeoutMillis).ifPresentOrElse(held::add, () -> stuck.add(fencer));
    }
    // Whoever gets a stuck id after this look fences the later ids after this owner has.
    stuck.forEach(ProducerFencer::requireStillStuck);
  }

  /** The id to write under. */
  public String mainId() {
    return main().id();
  }

  ProducerEpoch main() {
    return held.get(0);
  }

  ProducerEpoch spare() {
    return held.get(1);
  }

  /** As {@link ProducerFencer#settleUnseen}, for every id. */
  void settleUnseen(Collection<TopicPartition> partitions) {
    fencers.forEach(fencer -> fencer.settleUnseen(partitions));
  }

  /** Whether no successor has fenced any of them. May be called from any thread. */
  boolean areAllHeld(BrokerClient client) {
    return held.stream()
        .allMatch(one -> one.isIn(new TransactionCoordinator(client, one.id()).presentState()));
  }

  /** Throws if one of these writers has come later than this owner's fence of its id. */
  void requireFenced(Collection<Manifest.Producer> writers) {
    for (ProducerFencer fencer : fencers) {
      if (writers.stream().anyMatch(fencer::isOvertakenBy)) {
        throw new PipelineException("another node has written under " + fencer.id());
      }
    }
  }

  private static String name(String first, int index) {
    return switch (index) {
      case 0 -> first;
      case 1 -> first + "-spare";
      default -> first + "-spare-" + index;
    };
  }
}
