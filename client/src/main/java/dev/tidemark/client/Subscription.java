package dev.tidemark.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A pipeline's tables as one stream of changes: each once, in log order, with consistent cuts. It
 * is for one thread, joins no consumer group and stores nothing in Kafka.
 *
 * <pre>{@code
 * try (Subscription orders = Subscription.to("orders", kafkaProperties).open()) {
 *   while (true) {
 *     Batch batch = orders.poll(Duration.ofSeconds(1));
 *     batch.changes().forEach(this::apply);
 *     batch.cut().ifPresent(cut -> commit(orders.bookmark()));
 *   }
 * }
 * }</pre>
 */
public final class Subscription implements AutoCloseable {
  /** A round that waits this many fetches asks again where its partitions end. */
  private static final int PATIENT_FETCHES = 64;

  private static final Duration ROUND_WAIT = Duration.ofMillis(100);
  private static final Duration OPEN_WAIT = Duration.ofMinutes(2);

  private final String pipeline;
  private final Topics topics;
  private final Topics.Identity identity;
  private final Selection selection;
  private final Progress progress;
  private final Schemas schemas;
  private final Roots roots = new Roots();
  private final List<SchemaTally> tallies = new ArrayList<>();
  private final Placements placements;
  private final Feeds feeds;
  private final FinalEnds finalEnds;
  private final List<TopicPartition> progressPartitions = new ArrayList<>();
  private final List<TopicPartition> schemaPartitions = new ArrayList<>();
  private final Map<TopicPartition, Long> fetchedTo = new HashMap<>();
  private final Topics.Receiver receiver = new Dispatcher();

  /** Offsets that must be fetched before anything more is decided. */
  private Map<TopicPartition, Long> awaited;

  /** No change beyond this has been delivered. */
  private SourcePosition reached;

  /** Tables may have come and gone meanwhile, of which only the schemas topic tells. */
  private boolean missedReports = true;

  /** Only a report that is fetched after a trim can show that it took nothing of a lane. */
  private boolean trimmedSinceReports;

  /** Whether something was fetched since Kafka last confirmed that this is the same pipeline. */
  private boolean unverified;

  private @Nullable SourcePosition offered;
  private boolean announced;
  private int idleFetches;
  private @Nullable Round round;

  /** What the round's reports say of the schemas topic, until that has been checked. */
  private final Map<Integer, SchemaTally.Claim> claims = new HashMap<>();

  private String progressId;

  private @Nullable SubscriptionException failure;

  /** {@code kafka} holds {@code bootstrap.servers}, and any other settings for Kafka's clients. */
  public static SubscriptionBuilder to(String pipeline, Map<String, ?> kafka) {
    return new SubscriptionBuilder(pipeline, kafka);
  }

  Subscription(String pipeline, Topics topics, Selection selection, @Nullable Bookmark bookmark) {
    this.topics = topics;
    this.selection = selection;
    schemas = new Schemas(selection.wantsHistory());
    finalEnds = new FinalEnds(topics);
    identity = topics.identity();
    if (bookmark != null) {
      bookmark.requireFit(identity.id(), selection);
    }
    progress = new Progress(identity.shards(), selection, roots);
    placements = new Placements(selection, bookmark == null ? List.of() : bookmark.lanes.keySet());
    feeds = new Feeds(pipeline, topics, selection, schemas, bookmark);
    reached = bookmark == null ? SourcePosition.START : bookmark.place;
    this.pipeline = pipeline;
    progressId = identity.progressId();
    readShards(identity.shards());
    // An older report could call for records that a fresh copy has since made needless.
    awaited = topics.ends(progressPartitions);
    if (selection.mode() == Selection.Mode.EVENTS_FROM_NOW
        && reached.equals(SourcePosition.START)
        && feeds.lanes().isEmpty()) {
      skipPast();
    }
  }

  /**
   * Returns as soon as there are changes or a cut, and else an empty batch after the timeout.
   *
   * @throws MissingRecordsException if records are gone, in place of delivering what follows them
   * @throws SubscriptionException if the topics hold something else that it cannot read
   * @throws org.apache.kafka.common.KafkaException if Kafka fails; nothing is lost by polling again
   */
  public Batch poll(Duration timeout) {
    long start = System.nanoTime();
    List<Change> changes = new ArrayList<>();
    boolean fetched = false;
    while (failure == null) {
      try {
        Optional<Cut> cut = advance(changes);
        Duration left = timeout.minusNanos(System.nanoTime() - start);
        if (cut.isPresent() || !changes.isEmpty() || (fetched && left.isNegative())) {
          idleFetches = cut.isEmpty() && changes.isEmpty() ? idleFetches : 0;
          return new Batch(changes, cut);
        }
        fetch(left.isNegative() ? Duration.ZERO : left);
        fetched = true;
      } catch (SubscriptionException e) {
        failure = e;
      }
    }
    // The bookmark has passed these changes, so they must be delivered.
    if (!changes.isEmpty()) {
      return new Batch(changes, Optional.empty());
    }
    throw failure;
  }

  /** The place after all that {@link #poll} has returned. Save it together with those effects. */
  public Bookmark bookmark() {
    return new Bookmark(
        identity.id(), selection, reached, feeds.offsets(), feeds.lanes(), feeds.floor());
  }

  /**
   * The tables whose parked records hold up this subscription's events and cuts, with the reasons,
   * as of the last poll. Other tables' rows do not wait for them.
   */
  public Map<String, String> heldUpBy() {
    Map<String, String> reasons = new TreeMap<>();
    progress
        .awaitedLanes()
        .forEach(lane -> reasons.put(lane.id().table(), lane.error().orElse("")));
    return reasons;
  }

  /**
   * The tables that are partitions of these roots, or last were, whether or not it reads them. If
   * it was opened with a root's name, this has every partition that there was at the last cut.
   */
  public Set<String> partitionsOf(Collection<String> rootNames) {
    return roots.under(rootNames);
  }

  @Override
  public void close() {
    topics.close();
  }

  /** The first poll may come when the present reports are long gone. */
  private void skipPast() {
    long start = System.nanoTime();
    while (!hasReports() || !progressPartitions.stream().allMatch(this::isWholeOrEmpty)) {
      if (System.nanoTime() - start > OPEN_WAIT.toNanos()) {
        throw new TimeoutException("the pipeline's progress could not be read");
      }
      feeds.poll(ROUND_WAIT, receiver);
    }
    // With no report, this lies below every position, and still shows that the past was skipped.
    reached = progress.front();
    feeds.skip(progress.laneReports(), reached);
  }

  private boolean isWholeOrEmpty(TopicPartition reports) {
    return progress.isWhole(reports.partition()) || fetchedTo.getOrDefault(reports, 0L) == 0;
  }

  private boolean hasReports() {
    if (progress.shardCount() > tallies.size()) {
      readShards(progress.shardCount());
      trimmedSinceReports = true;
    }
    if (trimmedSinceReports && hasAwaited()) {
      awaited = topics.ends(progressPartitions);
      trimmedSinceReports = false;
    }
    if (missedReports && hasAwaited()) {
      awaited = topics.ends(schemaPartitions);
      missedReports = false;
    }
    return hasAwaited();
  }

  /**
   * A pipeline that was destroyed and made again counts from 1, which would pass for resends.
   * Returns false if the reports must be read again.
   */
  private boolean verify() {
    if (!unverified) {
      return true;
    }
    Topics.Identity now = topics.identity();
    if (!now.id().equals(identity.id())) {
      throw new SubscriptionException(
          "the pipeline was destroyed and made again; start with no bookmark and no rows");
    }
    boolean same = now.progressId().equals(progressId);
    if (!same) {
      rereadReports();
      progressId = now.progressId();
    }
    unverified = false;
    return same;
  }

  /** In a topic that was made again, a fetch from the old offset passes over reports unnoticed. */
  private void rereadReports() {
    awaited = topics.ends(progressPartitions);
    Map<TopicPartition, Long> starts = new HashMap<>();
    progressPartitions.forEach(partition -> starts.put(partition, 0L));
    topics.read(starts);
    fetchedTo.putAll(starts);
    progress.distrust();
    missedReports = true;
  }

  private void offer(Target target) {
    if (!target.place().equals(offered) && !verify()) {
      return;
    }
    offered = target.place();
    if (target.place().compareTo(reached) > (announced ? 0 : -1)) {
      begin(target);
    }
  }

  private Optional<Cut> advance(List<Change> changes) {
    if (round == null && hasReports()) {
      progress.target(placements).ifPresent(this::offer);
    }
    if (!claims.isEmpty() && hasAwaited()) {
      confirmSchemas();
    }
    if (round == null || !claims.isEmpty() || !hasAwaited() || !verify()) {
      return Optional.empty();
    }
    Optional<Cut> cut = round.advance(changes);
    cut.ifPresent(end -> feeds.reach(end, changes));
    if (round.isOver()) {
      round = null;
      announced = true;
    }
    return cut;
  }

  /**
   * A deposed broker's end of the schemas topic would leave changes with their former columns. It
   * could also hide a forgotten table, so the round is begun again.
   */
  private void confirmSchemas() {
    List<Integer> doubted =
        claims.keySet().stream()
            .filter(shard ->
                tallies
                    .get(shard)
                    .doubts(
                        claims.getOrDefault(shard, SchemaTally.Claim.NONE),
                        fetchedTo.getOrDefault(schemaPartitions.get(shard), 0L)))
            .toList();
    if (!doubted.isEmpty()) {
      Optional<Map<TopicPartition, Long>> ends =
          finalEnds.of(
              awaited.keySet(),
              doubted.stream().collect(Collectors.toMap(schemaPartitions::get, shard -> shard)));
      if (ends.isEmpty()) {
        return;
      }
      awaited = ends.get();
      doubted.forEach(
          shard -> tallies.get(shard).confirm(claims.getOrDefault(shard, SchemaTally.Claim.NONE)));
      abandonRound();
    }
    claims.clear();
  }

  /** For one that has delivered nothing, as it has waited for the schemas topic. */
  private void abandonRound() {
    round = null;
    announced = false;
    claims.clear();
  }

  /** A topic that is made again during a round may never reach the end that it had. */
  private void fetch(Duration left) {
    Duration wait = left;
    if (round != null) {
      if (round.suspectsLoss()) {
        finalEnds.of(round.partitions(), round.suspects()).ifPresent(round::confirm);
      } else if (++idleFetches % PATIENT_FETCHES == 0) {
        round.shorten(topics.ends(round.partitions()));
      }
      wait = round.isReady() ? Duration.ZERO : Collections.min(List.of(left, ROUND_WAIT));
    }
    feeds.poll(wait, receiver);
  }

  private void begin(Target target) {
    List<Feed> owing = feeds.aim(target);
    List<TopicPartition> described = target.shards().stream().map(schemaPartitions::get).toList();
    List<TopicPartition> asked = new ArrayList<>(described);
    owing.forEach(feed -> asked.add(feed.partition));
    // These ends are taken after the reports were read, so they lie beyond all that those name.
    Map<TopicPartition, Long> ends = topics.ends(asked);
    awaited = new HashMap<>(ends);
    awaited.keySet().retainAll(described);
    owing.forEach(feed -> feed.endsAt(ends.get(feed.partition)));
    finalEnds.beginRound();
    round = new Round(target, selection, feeds, roots, owing);
    target.shards().forEach(shard -> claims.put(shard, progress.schemas(shard)));
    reached = target.place();
  }

  private boolean hasAwaited() {
    return awaited.entrySet().stream()
        .allMatch(end -> fetchedTo.getOrDefault(end.getKey(), 0L) >= end.getValue());
  }

  private void readShards(int count) {
    Map<TopicPartition, Long> added = new HashMap<>();
    for (int shard = tallies.size(); shard < count; shard++) {
      progressPartitions.add(new TopicPartition(pipeline + ".progress", shard));
      schemaPartitions.add(new TopicPartition(pipeline + ".schemas", shard));
      tallies.add(new SchemaTally());
      added.put(progressPartitions.get(shard), 0L);
      added.put(schemaPartitions.get(shard), 0L);
    }
    fetchedTo.putAll(added);
    topics.read(added);
  }

  private final class Dispatcher implements Topics.Receiver {
    @Override
    public void records(
        TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records, long nextOffset) {
      unverified = true;
      if (fetchedTo.replace(partition, nextOffset) == null) {
        feeds.add(partition, records, nextOffset);
      } else if (progressPartitions.contains(partition)) {
        int epoch = progress.epoch(partition.partition());
        for (ConsumerRecord<byte[], byte[]> record : own(records)) {
          progress.add(partition.partition(), record.value());
          finalEnds.reported(partition.partition(), record.offset());
        }
        missedReports |= progress.epoch(partition.partition()) != epoch;
      } else {
        for (ConsumerRecord<byte[], byte[]> record : own(records)) {
          tallies.get(partition.partition()).add(record.offset());
          describe(record.value());
        }
      }
    }

    /** Every record of the pipeline has this header, so a damaged one is still told apart. */
    private static List<ConsumerRecord<byte[], byte[]>> own(
        List<ConsumerRecord<byte[], byte[]>> records) {
      return records.stream().filter(record -> record.headers().lastHeader("pos") != null).toList();
    }

    private void describe(byte[] value) {
      Json record = Json.versioned(value, "a schema");
      if (record.has("last_report")) {
        Json report = record.object("last_report");
        progress.ended(report);
        schemas.ended(report.objects("lanes").get(0));
        if (round != null
            && !claims.isEmpty()
            && selection.includes(LaneId.of(report.objects("lanes").get(0)).table())
            && round.target().overlooks(report)) {
          abandonRound();
        }
        return;
      }
      roots.described(record);
      if (selection.includes(record.text("table"))) {
        schemas.add(record);
      }
    }

    @Override
    public void trimmed(TopicPartition partition, long startOffset) {
      unverified = true;
      if (fetchedTo.replace(partition, startOffset) == null) {
        feeds.of(partition).trimmed(startOffset);
        trimmedSinceReports = true;
      } else if (progressPartitions.contains(partition)) {
        progress.trimmed(partition.partition());
        missedReports = true;
      } else {
        throw new SubscriptionException(
            "records of " + partition + " were deleted, so the tables' columns are not known");
      }
    }
  }
}
