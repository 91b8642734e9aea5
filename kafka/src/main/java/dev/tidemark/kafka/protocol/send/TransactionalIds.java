package dev.tidemark.kafka.protocol.send;

import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.connection.BrokerClient;
import dev.tidemark.merge.delivery.Manifest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/**
 * One owner's hold on all of a shard's transactional ids: {@code id}, {@code id-spare}, {@code
 * id-spare-2} and so on.
 *
 * <p>Kafka can leave an id stuck: for good in a commit whose markers a partition refuses, and for
 * 30 s if it has sent one to a broker that then falls silent. Nobody can fence that id, or write
 * under it, and its owner is stopped by the {@link OwnerId} instead. So an owner goes through the
 * ids in order, passes over the stuck ones and fences the others. The first two that it has fenced
 * are its main id and its spare. It goes on to the last id that Kafka knows, as a stuck id can come
 * free while a later one is in use. See journal/stuck-transactional-ids.md.
 *
 * <p>Kafka's cleaner can take a producer id that has had an abort for aborted ever after, and then
 * leaves deleted keys in a compacted topic. So a shard that has an {@link OldestPair} takes its ids
 * in pairs, writes under the last pair, and adds one if that may have had an abort. See
 * journal/fresh-ids-after-an-abort.md.
 */
public final class TransactionalIds {
  /** How many pairs before its own an owner still fences, as Kafka may yet lose their markers. */
  private static final int FORMER_PAIRS = 2;

  private final List<ProducerFencer> fencers = new ArrayList<>();
  private final List<ProducerEpoch> held = new CopyOnWriteArrayList<>();
  private final int timeoutMillis;
  private final boolean inPairs;
  private final OwnerId ownerId;

  /** Fences earlier owners, and returns once their last transaction is settled everywhere. */
  public TransactionalIds(
      BrokerClient brokerClient, String first, int timeoutMillis, ProducerFencer.Past past) {
    this.timeoutMillis = timeoutMillis;
    Orphans orphans = new Orphans(brokerClient, first, past.ownsTopic());
    ownerId = new OwnerId(brokerClient, first, timeoutMillis);
    OldestPair oldest = new OldestPair(brokerClient, first);
    OptionalInt from = oldest.read();
    inPairs = from.isPresent();
    var search = new OpenSearch(new TransactionMarkers(brokerClient), past.partitions());
    TransactionMarkers.Producers before = search.runAndShare().producers();
    Set<Long> formerOwners = past.checkpoints().map(before.ids()::get).orElse(Set.of());
    List<ProducerFencer> stuck = new ArrayList<>();
    for (int index = 2 * from.orElse(0); ; index++) {
      var fencer = new ProducerFencer(brokerClient, name(first, index), past, search);
      if ((inPairs ? endsWithPairThatNeverAborted() : held.size() >= 2)
          && !fencer.isKnown()
          && !goesOnTo(formerOwners, brokerClient, first, index)) {
        break;
      }
      fencers.add(fencer);
      fencer
          .raise(timeoutMillis, ownerId::take)
          .ifPresentOrElse(held::add, () -> stuck.add(fencer));
    }
    // Whoever gets a stuck id after this look fences the later ids after this owner has.
    stuck.forEach(ProducerFencer::requireStillStuck);

    // A rival may have ended at an earlier pair, or the next owner may begin beyond this one.
    int ownPair = from.orElse(0) + fencers.size() / 2 - 1;
    OptionalInt now = oldest.read();
    if (inPairs ? now.orElse(0) > ownPair || !areAllHeld(brokerClient) : now.isPresent()) {
      throw new PipelineException("another node has taken over from " + mainId());
    }
    ownerId.hold();
    orphans.abortRestOf(before.open());
    from.ifPresent(pair -> oldest.write(pair + settledPairs()));
  }

  /**
   * Each owner raises both producer epochs by one, and an abort raises only its own. So they differ
   * for good after one, under any release. They also do after a fence that was cut short.
   */
  private boolean endsWithPairThatNeverAborted() {
    return fencers.size() % 2 == 0
        && held.size() >= 2
        && fencers.stream().skip(fencers.size() - 2).noneMatch(ProducerFencer::mayHaveAborted)
        && main().producerEpoch() == spare().producerEpoch();
  }

  /** How many of the pairs that this owner has fenced no later one needs to. */
  private int settledPairs() {
    int settled = (int) fencers.stream().takeWhile(ProducerFencer::hasSeenAll).count() / 2;
    return Math.max(0, Math.min(settled, fencers.size() / 2 - 1 - FORMER_PAIRS));
  }

  /** The id to write under. */
  public String mainId() {
    return main().id();
  }

  ProducerEpoch main() {
    return held.get(inPairs ? held.size() - 2 : 0);
  }

  ProducerEpoch spare() {
    return held.get(inPairs ? held.size() - 1 : 1);
  }

  /** The producer ids of the pairs that the shard has gone on to since it had this one. */
  Set<Long> producerIdsAfter(long producerId) {
    int place = fencers.stream().map(ProducerFencer::producerId).toList().indexOf(producerId);
    return fencers.stream()
        .skip(inPairs ? 2L * (Math.floorDiv(place, 2) + 1) : fencers.size())
        .map(ProducerFencer::producerId)
        .collect(Collectors.toSet());
  }

  /** As {@link ProducerFencer#settleUnseen}, for every id. */
  void settleUnseen(Collection<TopicPartition> partitions) {
    fencers.forEach(fencer -> fencer.settleUnseen(partitions));
  }

  /**
   * Gives the main id and the spare new producer epochs, under which no late request or marker can
   * do harm. Call it between transactions. Returns false while the main id is stuck.
   *
   * <p>A successor that has passed over the main id has seen it stuck after its fence of the spare.
   * So if that id is free now, and the spare can be renewed afterwards, there is none.
   */
  boolean renew() {
    var state = main().coordinator().presentState();
    if (TransactionCoordinator.isCompleting(state)) {
      return false;
    }
    if (!state.transactionState().equals("CompleteCommit")) {
      throw new PipelineException("a successor or a late request has used " + mainId());
    }
    for (ProducerEpoch one : List.of(main(), spare())) {
      held.set(held.indexOf(one), one.renewed(timeoutMillis));
    }
    return true;
  }

  /** Throws if a successor has passed over one of them. */
  void confirmOwner() {
    ownerId.confirm();
  }

  /** Whether no successor has fenced any of them. May be called from any thread. */
  boolean areAllHeld(BrokerClient client) {
    return held.stream()
        .allMatch(one -> one.isIn(new TransactionCoordinator(client, one.id()).presentState()));
  }

  /** Throws if one of these writers has come later than this owner's fence of its id. */
  void requireFenced(Collection<Manifest.Producer> writers) {
    fencers.forEach(fencer -> fencer.requireAfter(writers));
  }

  /**
   * Whether one of these producers has an id that comes later than all that have been fenced. The
   * sequence seems to end at an id that Kafka has forgotten, and brokers can be set to forget idle
   * ones at any age.
   */
  private boolean goesOnTo(
      Set<Long> producerIds, BrokerClient brokerClient, String first, int index) {
    Set<Long> unfenced = new HashSet<>(producerIds);
    fencers.forEach(fencer -> unfenced.remove(fencer.producerId()));
    Pattern later = Pattern.compile(Pattern.quote(first) + "-spare-(\\d{1,9})");
    return ListedIds.of(brokerClient, unfenced).stream()
        .map(later::matcher)
        .anyMatch(id -> id.matches() && Integer.parseInt(id.group(1)) >= index);
  }

  private static String name(String first, int index) {
    return switch (index) {
      case 0 -> first;
      case 1 -> first + "-spare";
      default -> first + "-spare-" + index;
    };
  }
}
