package dev.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.kafka.common.Problem;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.common.TopicNames;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.kafka.protocol.connection.Clients;
import dev.tidemark.kafka.protocol.connection.Futures;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.kafka.topics.Compaction;
import dev.tidemark.kafka.topics.TableTopicSet;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.model.table.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Deletes the records that hold columns which have since been excluded. Kafka deletes only a
 * partition's beginning, so all that comes before them goes too. For one thread.
 */
public final class Purge {
  private final Clients clients;
  private final Topics topics;
  private final TableTopicSet tables;
  private final CommittedReads reads;
  private final Map<TopicPartition, Long> cuts =
      new TreeMap<>(
          Comparator.comparing(TopicPartition::topic).thenComparingInt(TopicPartition::partition));

  private boolean leavesStaged;

  Purge(Clients clients, Topics topics, TableTopicSet tables, CommittedReads reads) {
    this.tables = tables;
    this.clients = clients;
    this.topics = topics;
    this.reads = reads;
  }

  /** Goes by the schemas topic. {@code excluded} gives the columns of a table by its name. */
  public List<ExposedColumns> exposures(Function<String, Set<String>> excluded) {
    List<ExposedColumns> all = new ArrayList<>();
    for (int shard = 0; shard < topics.shards(); shard++) {
      Map<String, List<JsonNode>> schemas = new TreeMap<>();
      reads.committed(
          topics.names().partition(Topic.SCHEMAS, shard),
          0,
          record -> {
            JsonNode schema = JsonMapper.shared().readTree(record.value());
            String table = schema.path("table").asString();
            if (!excluded.apply(table).isEmpty()) {
              schemas.computeIfAbsent(table, _ -> new ArrayList<>()).add(schema);
            }
            return true;
          });
      schemas.forEach((table, own) ->
          ExposedColumns.among(table, own, excluded.apply(table)).ifPresent(all::add));
    }
    return all;
  }

  public boolean hasTopic(Placement table) {
    return topics.exists(table.topic());
  }

  /** Whether the table's topic still has such records. A shared one is taken to. */
  public boolean remains(Placement table, ExposedColumns exposure) {
    return hasTopic(table)
        && (exposure.cleanSeq() == 0
            || table.shared()
            || isOld(partition(table, exposure), 0, exposure));
  }

  /** Adds the old records in the lane's own topic to what will be deleted. */
  public void includeOwn(Placement table, ExposedColumns exposure) {
    for (Problem problem : tables.check(List.of(table.topic()))) {
      throw new IllegalStateException(problem.sentence());
    }
    TopicPartition own = partition(table, exposure);
    Topics.Extent extent = topics.extent(own);
    long low = extent.start();
    for (long high = extent.end(); low < high; ) {
      long middle = (low + high) / 2;
      if (isOld(own, middle, exposure)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    if (low > extent.start()) {
      cuts.put(own, low);
    }
  }

  public void includeEarly(Placement table, ExposedColumns exposure) {
    TopicPartition early =
        topics.names().partition(Topic.EARLY, table.shards().get(exposure.lane()));
    reads.committed(
        early,
        cuts.getOrDefault(early, 0L),
        record -> {
          if (header(record, Headers.TABLE.text()).equals(exposure.table())) {
            JsonNode change = JsonMapper.shared().readTree(record.value());
            if (exposure.names().stream()
                .anyMatch(
                    name -> change.path("before").has(name) || change.path("after").has(name))) {
              cuts.put(early, record.offset() + 1);
            }
          }
          return true;
        });
  }

  /**
   * Adds what is left in the shard's staging. A merger trims only behind a chunk that it has seen,
   * so a stop in mid-copy can leave rows there for good. They are needed while the shard {@code
   * isCopying}, which is asked last, so that the cuts lie below the chunks of any later copy.
   */
  public void includeStaged(int shard, BooleanSupplier isCopying) {
    TopicNames names = topics.names();
    Map<TopicPartition, Long> ends = new HashMap<>();
    topics
        .maker()
        .describe(
            List.of(
                names.of(Topic.STAGING),
                names.of(Topic.WINDOWS),
                names.chunks(),
                names.internal("runs")))
        .forEach((topic, description) -> {
          int each = description.partitions().size() / topics.shards();
          for (int index = 0; index < each; index++) {
            TopicPartition partition = new TopicPartition(topic, shard * each + index);
            Topics.Extent extent = topics.extent(partition);
            if (extent.start() < extent.end()) {
              ends.put(partition, extent.end());
            }
          }
        });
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

  public void delete() {
    Compaction.requireDeletable(
        topics, cuts.keySet().stream().map(TopicPartition::topic).distinct().toList());
    Map<TopicPartition, RecordsToDelete> request = new HashMap<>();
    cuts.forEach(
        (partition, offset) -> request.put(partition, RecordsToDelete.beforeOffset(offset)));
    Futures.await("delete records", clients.admin().deleteRecords(request).all());
  }

  /** Of the first committed record from this offset on. A stray one counts as not old. */
  private boolean isOld(TopicPartition partition, long offset, ExposedColumns exposure) {
    boolean[] old = {false};
    reads.committed(
        partition,
        offset,
        record -> {
          String seq = header(record, Headers.SEQ.text());
          old[0] = seq.matches("[0-9]{1,18}") && Long.parseLong(seq) < exposure.keptSeq();
          return false;
        });
    return old[0];
  }

  private static TopicPartition partition(Placement table, ExposedColumns exposure) {
    return new TopicPartition(table.topic(), table.partition(exposure.lane()));
  }

  static String describe(TopicPartition partition) {
    return partition.topic() + " partition " + partition.partition();
  }

  private static String header(ConsumerRecord<byte[], byte[]> record, String name) {
    Header header = record.headers().lastHeader(name);
    return header == null || header.value() == null ? "" : new String(header.value(), UTF_8);
  }
}
