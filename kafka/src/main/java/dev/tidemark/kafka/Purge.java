package dev.tidemark.kafka;

import static java.util.Objects.requireNonNull;

import dev.tidemark.follow.journal.BatchParser;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.common.TopicNames;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.kafka.shard.NewestBatches;
import dev.tidemark.kafka.staging.KafkaRuns;
import dev.tidemark.kafka.topics.BrokerConfigs;
import dev.tidemark.kafka.topics.Compaction;
import dev.tidemark.kafka.topics.TableTopicSet;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.model.table.Placement;
import dev.tidemark.source.SourceAdmin.Problem;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;

/**
 * Deletes the records that hold columns which have since been excluded. Kafka deletes only a
 * partition's beginning, so all that comes before them goes too. For one thread.
 */
public final class Purge {
  /** A table's records below a cut end at this seq, and some of them may have no Kafka key. */
  public record Taken(long lastSeq, boolean hasNoKey) {}

  private final Clients clients;
  private final Topics topics;
  private final TableTopicSet tables;
  private final Map<TopicPartition, Long> cuts =
      new TreeMap<>(
          Comparator.comparing(TopicPartition::topic).thenComparingInt(TopicPartition::partition));

  private final OldRecords old;
  private final Blobs blobs;
  private boolean leavesStaged;
  private final Set<Blobs.Stored> keepingBlobs = new HashSet<>();

  Purge(Clients clients, Topics topics, TableTopicSet tables, OldRecords old, Blobs blobs) {
    this.blobs = blobs;
    this.old = old;
    this.tables = tables;
    this.clients = clients;
    this.topics = topics;
  }

  /** Adds the lane's records below this seq to what will be deleted. False if it has none. */
  public boolean includeBefore(Placement table, int lane, long firstSeq) {
    return include(table, lane, old.cut(table, lane, firstSeq));
  }

  /** Adds a table's events up to this position. Earlier epochs go whole. False if it has none. */
  public boolean includeEvents(Placement events, long pos) {
    return include(events, 0, old.eventsCut(events, pos));
  }

  /** Adds a table's events up to the last that has one of these columns. False if none has. */
  public boolean includeEventsWith(Placement events, Set<String> columns) {
    return include(events, 0, old.eventsCut(events, columns));
  }

  public boolean hasEventsWith(Placement events, Set<String> columns) {
    return old.eventsCut(events, columns) > 0;
  }

  private boolean include(Placement table, int lane, long cut) {
    TopicPartition partition = new TopicPartition(table.topic(), table.partition(lane));
    if (cut > 0) {
      for (Problem problem : tables.check(List.of(table.topic()))) {
        throw new IllegalStateException(problem.sentence());
      }
      cuts.merge(partition, cut, Math::max);
    }
    return cut > 0;
  }

  /** By table, what will be deleted from this partition. It reads all of that. */
  public Map<String, Taken> taken(String topic, int index) {
    TopicPartition partition = new TopicPartition(topic, index);
    return old.below(partition, cuts.getOrDefault(partition, 0L));
  }

  /** Whether all of the lane's records below this seq will be deleted. */
  public boolean takesAllBefore(Placement table, int lane, long seq) {
    TopicPartition partition = new TopicPartition(table.topic(), table.partition(lane));
    return old.cut(table, lane, seq) <= cuts.getOrDefault(partition, 0L);
  }

  /** The seq of the lane's first row without these columns, which were excluded at {@code pos}. */
  public OptionalLong firstRowAfter(Placement table, int lane, long pos, Set<String> columns) {
    return old.firstRowAfter(table, lane, pos, columns);
  }

  /** The seq of the lane's first row in the present epoch, from this seq on. */
  public OptionalLong firstRowFrom(Placement table, int lane, long seq) {
    return old.firstRowFrom(table, lane, seq);
  }

  /** By table, the position of its last record in early that has one of these columns. */
  public Map<String, Long> lastEarlyWith(int shard, Map<String, Set<String>> columns) {
    return old.lastEarlyWith(shard, columns);
  }

  /** Adds each of these tables' records in early, up to a position. Earlier epochs go whole. */
  public void includeEarly(int shard, Map<String, Long> upToPos) {
    long cut = old.earlyCut(shard, upToPos);
    if (cut > 0) {
      cuts.put(topics.names().partition(Topic.EARLY, shard), cut);
    }
  }

  /** The position of the last batch in the shard's journal; zero if it has none. */
  public long journaledPos(int shard) {
    return new NewestBatches(clients.brokerClients(), topics)
        .of(shard)
        .findFirst()
        .flatMap(BatchParser::parseIfIntact)
        .map(batch -> batch.to().pos())
        .orElse(0L);
  }

  /** For each blob, the offsets of its first and its last piece. */
  public Map<Blobs.Stored, LongSummaryStatistics> storedBlobs() {
    return blobs.offsets();
  }

  /**
   * The hashes of the blobs to which records will still refer, in these placements' topics and in
   * early. It reads all that stays there.
   */
  public Set<String> blobsInUse(Collection<Placement> placements) {
    Set<TopicPartition> partitions = new HashSet<>();
    Set<String> names = new HashSet<>();
    for (Placement table : placements) {
      names.add(table.table().toString());
      for (int lane = 0; lane < table.lanes(); lane++) {
        partitions.add(new TopicPartition(table.topic(), table.partition(lane)));
        partitions.add(topics.names().partition(Topic.EARLY, table.shards().get(lane)));
      }
    }
    Set<String> hashes = new HashSet<>();
    partitions.forEach(one -> hashes.addAll(old.blobsFrom(one, cuts.getOrDefault(one, 0L), names)));
    return hashes;
  }

  /** Adds some of the {@link #storedBlobs}. The others stay. */
  public void includeBlobs(
      Map<Blobs.Stored, LongSummaryStatistics> stored, Set<Blobs.Stored> going) {
    long cut =
        going.stream()
            .mapToLong(one -> requireNonNull(stored.get(one)).getMax() + 1)
            .max()
            .orElse(0);
    stored.forEach((blob, offsets) -> {
      if (offsets.getMin() < cut && !going.contains(blob)) {
        keepingBlobs.add(blob);
      }
    });
    if (cut > 0) {
      cuts.put(new TopicPartition(topics.names().blobs(), 0), cut);
    }
  }

  /** Something must stay until a copy has ended. */
  public void leaveStaged() {
    leavesStaged = true;
  }

  /** Whether records of the shard wait for a topic that has refused them. */
  public boolean hasParked(int shard) {
    Topics.Extent extent = topics.extent(topics.names().partition(Topic.PARKED, shard));
    return extent.start() < extent.end();
  }

  public boolean hasRecordsBefore(Placement table, int lane, long seq) {
    return old.cut(table, lane, seq) > 0;
  }

  /**
   * Adds what is left in the shard's staging. A merger trims only behind a chunk that it has seen,
   * so a stop in mid-copy can leave rows there for good. They are needed while the shard {@code
   * isCopying}, which is asked last, so that the cuts lie below the chunks of any later copy.
   */
  public void includeStaged(int shard, BooleanSupplier isCopying) {
    TopicNames names = topics.names();
    Map<TopicPartition, Long> ends = new HashMap<>();
    List<String> staging =
        List.of(names.of(Topic.STAGING), names.of(Topic.WINDOWS), names.chunks(), names.runs());
    for (String topic : staging) {
      int each = KafkaRuns.partitionsPerShard(names).getOrDefault(topic, 1);
      int present = Math.min(each, topics.partitions(topic) - shard * each);
      for (int index = 0; index < present; index++) {
        TopicPartition partition = new TopicPartition(topic, shard * each + index);
        Topics.Extent extent = topics.extent(partition);
        if (extent.start() < extent.end()) {
          ends.put(partition, extent.end());
        }
      }
    }
    if (isCopying.getAsBoolean()) {
      leavesStaged |= !ends.isEmpty();
    } else {
      cuts.putAll(ends);
    }
  }

  /** Whether staged rows must stay for now, as a copy is under way. */
  public boolean leavesStaged() {
    return leavesStaged;
  }

  /** What will be deleted, a line for each partition. */
  public List<String> plan() {
    return cuts.entrySet().stream()
        .map(cut -> describe(cut.getKey()) + ", below offset " + cut.getValue())
        .toList();
  }

  /**
   * The reasons to think that a consumer group has yet to read some of it, each with its remedy.
   */
  public List<String> laggingConsumers() {
    return LaggingConsumers.of(clients.admin(), cuts);
  }

  /** Returns once no broker's crash can undo it. {@code waiting} is told how long that takes. */
  public void delete(Consumer<Duration> waiting) {
    List<String> names = cuts.keySet().stream().map(TopicPartition::topic).distinct().toList();
    Compaction.requireDeletable(topics, names);
    topics.maker().describe(names).values().forEach(this::requireReplicas);
    Duration delay = new BrokerConfigs(clients, topics).deletionDelay();
    Map<TopicPartition, RecordsToDelete> request = new HashMap<>();
    cuts.forEach(
        (partition, offset) -> request.put(partition, RecordsToDelete.beforeOffset(offset)));
    blobs.carryOver(keepingBlobs);
    Futures.await("delete records", clients.admin().deleteRecords(request).all());
    await(delay, waiting);
    cuts.forEach(this::requireDeleted);
  }

  /** Waits as long for an earlier deletion, as whoever asked for it may not have. */
  public void awaitEarlier(Consumer<Duration> waiting) {
    await(new BrokerConfigs(clients, topics).deletionDelay(), waiting);
  }

  private static void await(Duration delay, Consumer<Duration> waiting) {
    waiting.accept(delay);
    Futures.pause("wait for the brokers to save the deletion", delay);
  }

  private void requireDeleted(TopicPartition partition, long cut) {
    if (topics.extent(partition).start() < cut) {
      throw new IllegalStateException(
          "the records of %s are back, as a broker crashed before it had saved their deletion; purge again"
              .formatted(describe(partition)));
    }
  }

  /**
   * A cut may lie inside a batch. A former leader that comes back with records of its own at that
   * offset then fails to append the batch, and stays out of sync.
   */
  private void requireReplicas(TopicDescription topic) {
    for (TopicPartitionInfo info : topic.partitions()) {
      TopicPartition partition = new TopicPartition(topic.name(), info.partition());
      if (cuts.containsKey(partition) && info.isr().size() < info.replicas().size()) {
        throw new IllegalStateException(
            "nothing was deleted, as a replica of %s is out of sync; purge again once its broker is back"
                .formatted(describe(partition)));
      }
    }
  }

  static String describe(TopicPartition partition) {
    return partition.topic() + " partition " + partition.partition();
  }
}
