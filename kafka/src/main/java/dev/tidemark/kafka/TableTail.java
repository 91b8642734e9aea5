package dev.tidemark.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.bytes.Slice;
import dev.tidemark.kafka.TailedPartition.Item;
import dev.tidemark.kafka.TailedPartition.Place;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.protocol.read.CommittedReads;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.model.progress.ProgressView;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.output.arrow.ArrowCodec;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Some tables' committed records as lines of JSON, in the order of the source's log. For one
 * thread.
 */
public final class TableTail {
  private static final long BUFFER_BYTES = 64 << 20;

  private final CommittedReads reads;
  private final Topics topics;
  private final ProgressView progress;
  private final List<Placement> first;
  private final Map<TopicPartition, TailedPartition> partitions = new LinkedHashMap<>();

  private final Set<Placement.Id> known = new HashSet<>();

  /** Those of the lanes, if there are several to be merged. */
  private final Set<Integer> shards = new HashSet<>();

  TableTail(
      CommittedReads reads, Topics topics, ProgressView progress, List<Placement> placements) {
    this.reads = reads;
    this.topics = topics;
    this.progress = progress;
    first = placements;

    // One partition of a table may have no topic yet, or none any more.
    Predicate<Placement> hasTopic = placements.size() > 1 ? topics.hasTopic() : _ -> true;
    placements.stream().filter(hasTopic).forEach(this::add);
  }

  private void add(Placement placement) {
    known.add(placement.id());
    for (int lane = 0; lane < placement.lanes(); lane++) {
      partitions
          .computeIfAbsent(
              new TopicPartition(placement.topic(), placement.partition(lane)),
              partition -> new TailedPartition(reads.skippingDeleted(), partition))
          .add(placement, lane);
    }
    if (placement.lanes() > 1 || first.size() > 1) {
      shards.addAll(placement.shards());
    }
  }

  /** Leaves only each partition's last records as of now, and later ones, to be read. */
  public void keepLast(int records) {
    partitions.forEach((partition, tailed) -> tailed.keepLast(records, topics.extent(partition)));
  }

  /** Adds what has been committed since to what is to be read. */
  public void extend() {
    partitions.forEach((partition, tailed) -> tailed.endAt(topics.extent(partition)));
  }

  /** Gives all that is to be read. */
  public void read(Consumer<String> lines) {
    merge(Place.END, lines);
  }

  /**
   * Extends it, and gives the records that no slower lane can put another before.
   *
   * @param catalog is asked each time, as the tables may have moved or got more partitions
   */
  public void follow(Supplier<Map<TableName, TableRecord>> catalog, Consumer<String> lines) {
    Place reached =
        shards.stream()
            .map(shard ->
                progress
                    .shard(shard)
                    .map(report -> new Place(report.epoch(), report.pos(), Long.MAX_VALUE))
                    .orElse(new Place(0, 0, 0)))
            .min(Comparator.naturalOrder())
            .orElse(Place.END);
    Map<TailedPartition, Topics.Extent> extents = new HashMap<>();
    for (var one : List.copyOf(partitions.entrySet())) {
      extent(one.getKey(), catalog)
          .ifPresentOrElse(
              extent -> extents.put(one.getValue(), extent), () -> partitions.remove(one.getKey()));
    }
    // Asked last, so that no record within those extents is of a placement that it does not know.
    List<Placement> added =
        placementsSince(catalog.get())
            .filter(one -> !known.contains(one.id()) && hasPartitions(one))
            .toList();
    if (added.isEmpty()) {
      extents.forEach(TailedPartition::endAt);
      merge(reached, lines);
    } else {
      added.forEach(this::add);
      follow(catalog, lines);
    }
  }

  private Stream<Placement> placementsSince(Map<TableName, TableRecord> catalog) {
    return first.stream()
        .flatMap(one ->
            Stream.ofNullable(catalog.get(one.table()))
                .flatMap(record ->
                    Stream.concat(
                        record.earlier().stream().filter(old -> old.version() > one.version()),
                        Stream.of(record.placement()))));
  }

  /** Empty if the topic is gone, and its tables have moved on. */
  private Optional<Topics.Extent> extent(
      TopicPartition partition, Supplier<Map<TableName, TableRecord>> catalog) {
    try {
      return Optional.of(topics.extent(partition));
    } catch (PipelineException e) {
      Map<TableName, TableRecord> records = catalog.get();
      boolean inUse =
          first.stream()
              .flatMap(one -> Stream.ofNullable(records.get(one.table())))
              .anyMatch(record -> record.placement().topic().equals(partition.topic()));
      if (inUse || topics.partitions(partition.topic()) > 0) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private boolean hasPartitions(Placement table) {
    int count = topics.partitions(table.topic());
    return IntStream.range(0, table.lanes()).allMatch(lane -> table.partition(lane) < count);
  }

  private void merge(Place through, Consumer<String> lines) {
    List<TailedPartition.Queue> queues =
        partitions.values().stream().flatMap(tailed -> tailed.queues().stream()).toList();
    long shareBytes = BUFFER_BYTES / Math.max(1, queues.size());
    PriorityQueue<Item> heads = new PriorityQueue<>(Comparator.comparing(Item::place));
    queues.forEach(queue -> queue.peek(shareBytes).ifPresent(heads::add));

    while (!heads.isEmpty() && heads.element().place().compareTo(through) <= 0) {
      Item head = heads.remove();
      print(head.value(), lines);
      head.queue().remove();
      head.queue().peek(shareBytes).ifPresent(heads::add);
    }
  }

  /** A tombstone is JSON's null. An arrow record gives a line for each of its rows. */
  static void print(byte @Nullable [] value, Consumer<String> lines) {
    if (value == null || value.length == 0) {
      lines.accept("null");
    } else if (value[0] == '{') {
      lines.accept(new String(value, UTF_8));
    } else {
      ArrowCodec.toJson(Slice.of(value), lines);
    }
  }
}
