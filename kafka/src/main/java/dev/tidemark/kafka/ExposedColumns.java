package dev.tidemark.kafka;

import static java.util.Objects.requireNonNull;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.batch.Headers;
import dev.tidemark.kafka.protocol.connection.ForeignRecords;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.output.SchemaJson;
import dev.tidemark.output.arrow.ArrowCodec;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Finds the records that hold columns which have since been excluded. */
public final class ExposedColumns {
  /**
   * A lane that once had such a column.
   *
   * @param ownCut its topic has such records below this offset; zero if it has none
   * @param earlyCut the same for early
   * @param copied whether it has begun a copy that needs none of them, and will add no more
   * @param doubt null unless the lane has ended, and more of its records may have such a column
   */
  public record Exposure(
      SoughtLane lane, long ownCut, long earlyCut, boolean copied, @Nullable Doubt doubt) {
    public boolean remains() {
      return ownCut > 0 || earlyCut > 0 || !copied;
    }
  }

  /** These columns, in the records below {@code offset}, may have become excluded ones. */
  public record Doubt(List<String> columns, long offset) {}

  private final Topics topics;
  private final CommittedReads reads;

  ExposedColumns(Topics topics, CommittedReads reads) {
    this.topics = topics;
    this.reads = reads;
  }

  /** The {@code relatives} are not searched, but their schemas may show a rename. */
  public List<Exposure> among(Collection<SoughtLane> lanes, Collection<SoughtLane> relatives) {
    Map<Integer, Map<String, LaneSchemas>> byShard = new TreeMap<>();
    for (SoughtLane lane : Stream.concat(lanes.stream(), relatives.stream()).toList()) {
      byShard
          .computeIfAbsent(lane.shard(), _ -> new TreeMap<>())
          .put(lane.name(), new LaneSchemas(lane));
    }
    byShard.forEach(this::readSchemas);
    byShard.values().stream()
        .flatMap(own -> own.values().stream())
        .collect(Collectors.groupingBy(one -> one.lane().lineage().family()))
        .forEach((_, family) -> {
          FormerColumns former = new FormerColumns(family);
          family.forEach(one -> one.consult(former));
        });
    relatives.forEach(lane -> requireNonNull(byShard.get(lane.shard())).remove(lane.name()));
    byShard.values().removeIf(Map::isEmpty);
    List<Exposure> all = new ArrayList<>();
    byShard.forEach((shard, own) -> all.addAll(inShard(shard, own)));
    return all;
  }

  private void readSchemas(int shard, Map<String, LaneSchemas> lanes) {
    reads.committed(
        topics.names().partition(Topic.SCHEMAS, shard),
        0,
        record -> {
          if (ForeignRecords.isOwn(record)) {
            JsonNode schema = JsonMapper.shared().readTree(record.value());
            Optional.ofNullable(lanes.get(schema.path("table").asString()))
                .filter(_ -> !SchemaJson.isBare(schema))
                .ifPresent(lane -> lane.add(schema));
          }
          return true;
        });
  }

  private List<Exposure> inShard(int shard, Map<String, LaneSchemas> lanes) {
    Map<String, Long> earlyCuts = new HashMap<>();
    Set<String> reshaping = new HashSet<>();
    readEarly(
        shard,
        lanes,
        (schemas, record) -> {
          JsonNode change = JsonMapper.shared().readTree(record.value());
          Set<String> columns = new HashSet<>(change.path("before").propertyNames());
          columns.addAll(change.path("after").propertyNames());
          if (schemas.exposesEarly(
              columns, change.path("seq").asLong(), change.path("pos").asLong())) {
            earlyCuts.put(schemas.lane().name(), record.offset() + 1);
          }
          if (schemas.lane().awaitsStart() && !schemas.isKept(columns)) {
            reshaping.add(schemas.lane().name());
          }
        });
    List<Exposure> found = new ArrayList<>();
    lanes.forEach((name, schemas) -> {
      SoughtLane lane = schemas.lane();
      Optional<LaneSchemas.Exposed> exposed = schemas.exposed();
      long earlyCut = earlyCuts.getOrDefault(name, 0L);
      Doubt doubt = doubt(schemas);
      if (exposed.isPresent() || earlyCut > 0 || doubt != null) {
        Optional<LaneSchemas.Exposed> own =
            exposed.filter(_ -> topics.exists(lane.table().topic()));
        boolean copied =
            own.stream().allMatch(old -> old.cleanSeq() > 0 && old.cleanSeq() <= lane.firstSeq());
        long ownCut = own.map(old -> cut(lane, old)).orElse(0L);
        found.add(new Exposure(lane, ownCut, earlyCut, copied && !reshaping.contains(name), doubt));
      }
    });
    return found;
  }

  private @Nullable Doubt doubt(LaneSchemas schemas) {
    SoughtLane lane = schemas.lane();
    if (schemas.suspects().isEmpty() || !topics.exists(lane.table().topic())) {
      return null;
    }
    long offset = cut(lane, new LaneSchemas.Exposed(0, ""));
    return offset == 0 ? null : new Doubt(schemas.suspects(), offset);
  }

  private void readEarly(
      int shard,
      Map<String, LaneSchemas> lanes,
      BiConsumer<LaneSchemas, ConsumerRecord<byte[], byte[]>> visitor) {
    reads.committed(
        topics.names().partition(Topic.EARLY, shard),
        0,
        record -> {
          Optional.ofNullable(lanes.get(header(record, Headers.TABLE)))
              .ifPresent(lane -> visitor.accept(lane, record));
          return true;
        });
  }

  /** The offset after the lane's last old record, or zero if there is none. */
  private long cut(SoughtLane lane, LaneSchemas.Exposed old) {
    var partition = new TopicPartition(lane.table().topic(), lane.table().partition(lane.index()));
    Topics.Extent extent = topics.extent(partition);
    long low = extent.start();
    for (long high = extent.end(); low < high; ) {
      long middle = (low + high) / 2;
      if (firstOwn(lane, partition, middle).filter(record -> isOld(record, old)).isPresent()) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low > extent.start() ? low : 0;
  }

  /** A stray record, or another table's, says nothing of those around it. */
  private Optional<ConsumerRecord<byte[], byte[]>> firstOwn(
      SoughtLane lane, TopicPartition partition, long offset) {
    List<ConsumerRecord<byte[], byte[]>> own = new ArrayList<>();
    reads.committed(
        partition,
        offset,
        record -> {
          if (header(record, Headers.TABLE).equals(lane.name())
              && header(record, Headers.SEQ).matches("[0-9]{1,18}")) {
            own.add(record);
          }
          return own.isEmpty();
        });
    return own.stream().findFirst();
  }

  /** A truncate just before the clean records stays, for the consumers that have old rows. */
  private static boolean isOld(ConsumerRecord<byte[], byte[]> record, LaneSchemas.Exposed old) {
    long seq = Long.parseLong(header(record, Headers.SEQ));
    return old.cleanSeq() == 0
        || seq < old.cleanSeq() - 1
        || (seq < old.cleanSeq() && !isTruncate(record.value(), old.format()));
  }

  private static boolean isTruncate(byte[] value, String format) {
    List<String> rows = new ArrayList<>();
    if (format.equals("json")) {
      rows.add(new String(value, StandardCharsets.UTF_8));
    } else if (format.equals("arrow")) {
      ArrowCodec.toJson(Slice.of(value), rows::add);
    }
    return rows.size() == 1
        && JsonMapper.shared().readTree(rows.getFirst()).path("op").asString().equals("truncate");
  }

  private static String header(ConsumerRecord<byte[], byte[]> record, Slice name) {
    Header header = record.headers().lastHeader(name.text());
    return header == null || header.value() == null
        ? ""
        : new String(header.value(), StandardCharsets.UTF_8);
  }
}
