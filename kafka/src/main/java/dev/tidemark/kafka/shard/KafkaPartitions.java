package dev.tidemark.kafka.shard;

import static dev.tidemark.kafka.protocol.connection.Destinations.partition;
import static dev.tidemark.kafka.protocol.connection.Destinations.partitions;
import static java.util.stream.Collectors.toSet;

import dev.tidemark.bytes.LargeRowLock;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.batch.LooseRecord;
import dev.tidemark.kafka.protocol.connection.Destinations;
import dev.tidemark.kafka.protocol.connection.ForeignRecords;
import dev.tidemark.kafka.protocol.send.PendingBatch;
import dev.tidemark.kafka.protocol.send.RecordsAhead;
import dev.tidemark.kafka.protocol.send.Transactions;
import dev.tidemark.merge.delivery.Attempt;
import dev.tidemark.merge.delivery.Backlog;
import dev.tidemark.merge.delivery.CommitScan;
import dev.tidemark.merge.delivery.Destination;
import dev.tidemark.merge.delivery.Finisher;
import dev.tidemark.merge.delivery.FirstWrites;
import dev.tidemark.merge.delivery.Offsets;
import dev.tidemark.merge.delivery.ParkedLog;
import dev.tidemark.merge.delivery.PartitionReader;
import dev.tidemark.merge.delivery.Takeover;
import dev.tidemark.merge.delivery.Track;
import dev.tidemark.merge.delivery.Written;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;

/**
 * A shard's partitions of output, for a takeover. It borrows the client and the transaction from
 * their sender, which has had no turn yet or is the caller.
 *
 * @param tables has every partition, with the tables whose rows are in it
 * @param save makes the pending batch that saves offsets with the last commit's place
 */
record KafkaPartitions(
    PartitionReader reader,
    KafkaOutlet outlet,
    Finisher.Log log,
    CheckpointScan checkpoints,
    Transactions transactions,
    RecordsAhead recordsAhead,
    Map<TopicPartition, Set<String>> tables,
    Function<Offsets, PendingBatch> save)
    implements Takeover.Partitions {
  /** The outage is timed by other brokers' clocks than the retention, and before the look. */
  private static final Duration CLOCK_SKEW = Duration.ofSeconds(30);

  @Override
  public Set<Destination> destinations() {
    return destinations(tables.keySet());
  }

  @Override
  public Set<String> tablesIn(Destination destination) {
    return tables.getOrDefault(partition(destination), Set.of());
  }

  @Override
  public Map<Destination, Offsets.Next> ends(Set<Destination> destinations) {
    return reader.ends(destinations);
  }

  @Override
  public Map<Destination, Long> starts(Set<Destination> destinations) {
    return reader.starts(destinations);
  }

  @Override
  public List<Attempt> abortedAttempts() {
    return checkpoints.attempts().stream().filter(attempt -> !attempt.isCommitted()).toList();
  }

  @Override
  public Set<Destination> mayHideAWrite(Set<Destination> destinations) {
    if (checkpoints.hasKeptItsLeader()) {
      return Set.of();
    }
    Set<String> outlasting =
        outlet
            .topics()
            .maker()
            .retaining(
                destinations.stream().map(Destination::topic).collect(toSet()),
                checkpoints.outage().plus(CLOCK_SKEW));
    return destinations.stream().filter(one -> !outlasting.contains(one.topic())).collect(toSet());
  }

  @Override
  public void save(Offsets offsets) {
    outlet.transaction().commitAlone(save.apply(offsets));
  }

  @Override
  public void trust(Destination destination) {
    outlet.transaction().trust(partition(destination));
  }

  @Override
  public void read(Map<Destination, CommitScan> scans) {
    reader.read(scans);
  }

  @Override
  public Map<Destination, Written> firstWrites(Map<Destination, Offsets.Next> unsaved) {
    return checkpoints
        .owner()
        .map(owner ->
            FirstWrites.ahead(log::find, owner, transactions.producerIdsAfter(owner.id()), unsaved))
        .orElse(Map.of());
  }

  @Override
  public boolean leaveOut(Map<Destination, Written> ahead) {
    // After an election, each must be one unbroken write that is known to have been begun.
    boolean isWhole = checkpoints.hasKeptItsLeader();
    if (!isWhole && !checkpoints.intends(ahead.keySet())) {
      return false;
    }
    for (Map.Entry<Destination, Written> one : ahead.entrySet()) {
      LongSummaryStatistics offsets = leaveOut(partition(one.getKey()), one.getValue());
      if (!isWhole && offsets.getMax() - offsets.getMin() >= offsets.getCount()) {
        return false;
      }
    }
    return recordsAhead.unmatched().size() == ahead.size();
  }

  @Override
  public boolean takesRepeats(Destination destination) {
    return partition(destination).equals(outlet.partition(Topic.SCHEMAS));
  }

  @Override
  public Optional<Backlog> undelivered(Track track, Backlog backlog, SortedMap<Long, Long> strays) {
    try {
      return new ParkedLog<>(outlet, strays)
          .undelivered(track, backlog, record -> recordsAhead.repeats(track, record));
    } finally {
      LargeRowLock.giveBack();
    }
  }

  /** Returns the offsets of those records. */
  private LongSummaryStatistics leaveOut(TopicPartition partition, Written at) {
    var offsets = new LongSummaryStatistics();
    outlet
        .reads()
        .exactly(
            partition,
            at.first(),
            at.end(),
            record -> {
              if (ForeignRecords.isOwn(record)) {
                recordsAhead.expect(partition, LooseRecord.of(record));
                offsets.accept(record.offset());
              }
              return true;
            });
    return offsets;
  }

  @Override
  public long parkedStart() {
    TopicPartition parked = outlet.partition(Topic.PARKED);
    outlet.topics().id(parked.topic());
    return outlet.topics().extent(parked).start();
  }

  @Override
  public long journalEnd() {
    TopicPartition journal = outlet.partition(Topic.JOURNAL);
    return outlet.topics().fromLeader(journal, fetches -> fetches.end(journal));
  }

  private static Set<Destination> destinations(Set<TopicPartition> partitions) {
    return partitions.stream().map(Destinations::of).collect(toSet());
  }
}
