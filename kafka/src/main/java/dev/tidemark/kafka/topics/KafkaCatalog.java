package dev.tidemark.kafka.topics;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.StateVersion;
import dev.tidemark.bytes.UpgradeNeededException;
import dev.tidemark.config.TopicTemplate;
import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Catalog.Route;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.Problem;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.batch.EncodedBatch;
import dev.tidemark.kafka.protocol.connection.Appends;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.kafka.protocol.connection.Fetches;
import dev.tidemark.kafka.protocol.connection.TopicMetadata;
import dev.tidemark.kafka.topics.CatalogReceipts.Receipt;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.source.MarkKey;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * The catalog, as a log in one partition. Every node folds it in the same order, so all agree on
 * what came first. A writer appends, then reads on past its own record to learn what stands.
 *
 * <p>Dropped tables would make the log and its fold grow for ever. So a snapshot now and then
 * leaves the older ones to {@link DroppedTables}, and the log is trimmed up to it. A snapshot
 * counts only if it directly follows what its writer had read, so it loses nothing. A table's
 * record counts only if its writer had read the latest snapshot, and so has looked in the archive
 * if it had to.
 */
public final class KafkaCatalog implements Catalog {
  private static final int FETCH_BYTES = 1 << 20;
  private static final int TABLES_PER_RECORD = 1_000;
  private static final int GATES_PER_RECORD = 200;

  private final BrokerClientPool brokerClients;
  private final TopicPartition partition;
  private final Topics topics;
  private final CatalogReceipts receipts;

  /** Of the records that have been read since the snapshot, by offset. */
  private final Map<Long, Long> checksums = new HashMap<>();

  /** The receipts for records that the log no longer has. */
  private List<Receipt> unmatched = List.of();

  private CatalogState state = new CatalogState(new byte[0]);
  private long snapshotOffset = -1;
  private Fetches.@Nullable Fetched last;
  private boolean lost;

  /** That of {@link #state}, for those who must not wait for the lock. */
  private volatile @Nullable MarkKey markKey;

  /** Of the last record that has raised the {@link #reach}. */
  private long reachOffset;

  /** The highest reach that this node knows of. Negative in a command, which only follows nodes. */
  private long expectedReach = -1;

  /** Whether it has records of an earlier release that no snapshot has replaced. */
  private boolean outdated;

  /** The last {@link #state} that was found to have every table that other topics tell of. */
  private @Nullable CatalogState compared;

  public KafkaCatalog(BrokerClientPool brokerClients, Topics topics) {
    this.topics = topics;
    this.brokerClients = brokerClients;
    receipts = new CatalogReceipts(brokerClients, topics);
    partition = topics.names().partition(Topic.CATALOG, 0);
  }

  @Override
  public synchronized Optional<Binding> binding() {
    return catchUp().binding();
  }

  @Override
  public synchronized Binding bind(Binding wanted) {
    catchUp();
    // Also if it changes nothing: a deposed leader still answers reads, but can take no write.
    append(new CatalogRecord(wanted, List.of(), Map.of(), null, null));
    return state.binding().orElseThrow();
  }

  @Override
  public MarkKey markKey() {
    MarkKey known = markKey;
    return known != null ? known : findMarkKey();
  }

  private synchronized MarkKey findMarkKey() {
    MarkKey found;
    while ((found = catchUp().markKey()) == null) {
      append(new CatalogRecord(null, List.of(), Map.of(), null, null).with(MarkKey.random()));
    }
    return found;
  }

  @Override
  public synchronized Map<TableName, TableRecord> tables() {
    return catchUp().tables();
  }

  @Override
  public Map<TableName, TableRecord> write(List<TableRecord> records) {
    for (List<TableRecord> some :
        records.stream().gather(Gatherers.windowFixed(TABLES_PER_RECORD)).toList()) {
      while (!writeIfCompared(some)) {
        compareWithOutput();
      }
    }
    synchronized (this) {
      return state.tables();
    }
  }

  /**
   * A log that has gone back together with its receipts agrees with them, but may lack a table that
   * has been started. The search can take long, so it does not hold the lock.
   */
  private void compareWithOutput() {
    CatalogState before;
    synchronized (this) {
      before = state;
    }
    Set<TableName> started = CatalogRecovery.startedTables(topics);
    BooleanSupplier whole =
        () -> started.stream().allMatch(name -> state.isPlaced(name) || state.mayBeArchived(name));
    synchronized (this) {
      catchUp();
      if (!whole.getAsBoolean() && reportUnless(whole, epoch())) {
        throw new PipelineException(loss().sentence());
      }
      compared = before;
    }
  }

  /** False if a table is new, and the log has not been compared since it was last read anew. */
  private synchronized boolean writeIfCompared(List<TableRecord> records) {
    catchUp();
    if (!state.equals(compared) && !records.stream().allMatch(one -> state.isPlaced(one.name()))) {
      return false;
    }
    append(
        namesakes(records)
            .orElseGet(() -> new CatalogRecord(null, records, Map.of(), basis(), null)));
    return true;
  }

  @Override
  public synchronized List<List<TableName>> formerNames() {
    return catchUp().formerNames();
  }

  @Override
  public synchronized List<GateHistory> gates() {
    return catchUp().gates.gates();
  }

  @Override
  public synchronized boolean reviseGates(List<GateHistory> records) {
    catchUp();
    for (List<GateHistory> some :
        records.stream().gather(Gatherers.windowFixed(GATES_PER_RECORD)).toList()) {
      append(new CatalogRecord(null, List.of(), Map.of(), null, null, some, null));
    }
    return records.stream().allMatch(state.gates::has);
  }

  @Override
  public synchronized void archive(Set<Tombstone> forgotten) {
    catchUp().snapshot(forgotten, basis()).ifPresent(this::append);
    topics.trim(Map.of(partition, snapshotOffset));
  }

  @Override
  public synchronized Map<TableName, Tombstone> allTombstones() {
    Map<TableName, Tombstone> all = new HashMap<>(tombstones());
    all.putAll(archived());
    return all;
  }

  /** Those that it holds no longer. */
  synchronized Map<TableName, Tombstone> archived() {
    return catchUp().hasArchive()
        ? DroppedTables.read(topics, table -> state.mayBeArchived(table.table()))
        : Map.of();
  }

  @Override
  public synchronized long reach() {
    catchUp();
    return reachAsRead();
  }

  private long reachAsRead() {
    return ((long) epoch() << Integer.SIZE) + reachOffset;
  }

  @Override
  public synchronized void expect(long reach) {
    expectedReach = Math.max(expectedReach, reach);
    catchUp();
  }

  /** The ids of the topics that the pipeline may have written to; zero where it is not known. */
  synchronized Map<String, Uuid> ownedTopics() {
    return catchUp().ownedTopics();
  }

  synchronized void recordOwned(Map<String, Uuid> ids) {
    Map<String, Uuid> known = state.ownedTopics();
    ids.entrySet().stream()
        .filter(id -> !id.getValue().equals(known.get(id.getKey())))
        .gather(Gatherers.windowFixed(TABLES_PER_RECORD))
        .toList()
        .forEach(some -> {
          Map<String, String> texts = new TreeMap<>();
          some.forEach(id -> texts.put(id.getKey(), id.getValue().toString()));
          catchUp();
          append(new CatalogRecord(null, List.of(), texts, null, null));
        });
  }

  /**
   * The record that brings back the archived tables with these records' names or topics, if there
   * are any. One that is back holds its topic again, so that another table gets a suffix.
   */
  private Optional<CatalogRecord> namesakes(List<TableRecord> fresh) {
    Set<TableName> names =
        fresh.stream()
            .map(TableRecord::name)
            .filter(state::mayBeArchived)
            .collect(Collectors.toSet());
    Set<String> topicNames =
        fresh.stream()
            .map(TableRecord::placement)
            .map(table -> TopicTemplate.asKafkaSees(table.topic()))
            .filter(state::mayBeArchivedTopic)
            .collect(Collectors.toSet());
    if (names.isEmpty() && topicNames.isEmpty()) {
      return Optional.empty();
    }
    List<Tombstone> found =
        DroppedTables.read(
                topics,
                table ->
                    names.contains(table.table())
                        || topicNames.contains(TopicTemplate.asKafkaSees(table.topic())))
            .values()
            .stream()
            .filter(dead -> !state.isPlaced(dead.placement().table()))
            .map(dead -> dead.withRelations(List.of()))
            .toList();
    Map<String, String> written = new TreeMap<>();
    found.stream()
        .filter(dead -> dead.hasOutput() && !dead.placement().shared())
        .forEach(dead -> written.put(dead.placement().topic(), Uuid.ZERO_UUID.toString()));
    written.keySet().removeAll(state.ownedTopics().keySet());
    return found.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new CatalogRecord(
                null,
                found.stream().map(KafkaCatalog::unarchived).toList(),
                written,
                basis(),
                null));
  }

  private static TableRecord unarchived(Tombstone dead) {
    return TableRecord.of(dead.placement(), false).buried(dead).withVersion(1);
  }

  private long basis() {
    return last == null ? -1 : last.offset();
  }

  /** Whether records have been deleted, and {@link #restore} has yet to make up for them. */
  public synchronized boolean isLost() {
    // First, so that each receipt's record was in the log before it is read.
    List<Receipt> latest = receipts.latest();
    readOn();
    unmatched =
        latest.stream()
            .filter(one -> one.epoch() >= epoch() && one.offset() >= snapshotOffset)
            .filter(one -> !Objects.equals(checksums.get(one.offset()), one.checksum()))
            .filter(this::isGone)
            .toList();
    return lost || !unmatched.isEmpty();
  }

  /** Only the true leader can say so. Offsets mean nothing in a topic that was made again. */
  private boolean isGone(Receipt receipt) {
    return receipt.topicId().equals(topicId())
        && topics.fromLeader(
            partition,
            fetches -> {
              if (fetches.from(partition, receipt.offset(), 1).stream()
                  .limit(1)
                  .anyMatch(
                      found -> CatalogReceipts.checksum(found.value()) == receipt.checksum())) {
                throw new PipelineException("a broker that is behind answered for " + partition);
              }
              return receipt.offset() >= fetches.start(partition);
            });
  }

  private String topicId() {
    return brokerClients
        .use(on -> TopicMetadata.id(on, partition.topic(), 1))
        .orElse(Uuid.ZERO_UUID)
        .toString();
  }

  private boolean isNew() {
    return state.binding().filter(bound -> bound.history().isNew()).isPresent();
  }

  private int epoch() {
    return state.binding().map(Binding::epoch).orElse(0);
  }

  /** What to tell an operator while it is lost. */
  public Problem loss() {
    return new Problem(Halt.LOST_CATALOG.reason(), "run tidemark new-epoch");
  }

  /** Routes may be missing, so every table has to start again, in a new epoch. */
  synchronized void restore(Binding next, List<Route> salvaged, List<Tombstone> dead) {
    if (!isLost()) {
      throw new PipelineException("another command has rebuilt the catalog meanwhile");
    }
    int epoch = unmatched.stream().mapToInt(Receipt::epoch).reduce(epoch(), Math::max);

    // Some nodes may remember a key that others can no longer read.
    append(
        new CatalogRecord(next.above(epoch), salvage(salvaged, dead), null, null, null)
            .with(MarkKey.random()));
  }

  /** The records that add these to what is left. A table's latest placement counts. */
  private List<TableRecord> salvage(List<Route> routes, List<Tombstone> dead) {
    Map<TableName, TableRecord> found = new LinkedHashMap<>(state.tables());
    Stream.concat(routes.stream().map(Route::placement), dead.stream().map(Tombstone::placement))
        .forEach(placement ->
            found.merge(
                placement.table(),
                TableRecord.of(placement, false),
                (known, other) ->
                    placement.version() > known.placement().version()
                        ? other.withVersion(known.version())
                        : known));
    routes.forEach(one ->
        found.computeIfPresent(one.table(), (_, table) -> table.withRelation(one.relation())));
    dead.forEach(
        one -> found.computeIfPresent(one.placement().table(), (_, table) -> table.buried(one)));
    return found.values().stream().map(table -> table.withVersion(table.version() + 1)).toList();
  }

  private void append(CatalogRecord record) {
    Slice value = record.encode();
    long offset = write(value);
    catchUp();
    receipts.add(new Receipt(topicId(), offset, CatalogReceipts.checksum(value), epoch()));
  }

  private long write(Slice value) {
    var batch = Map.of(partition, EncodedBatch.of(value));
    return brokerClients.use(on ->
        requireNonNull(
            new Appends(on, null, Topics.failsAsMissing(partition))
                .appendUnnumbered(batch)
                .get(partition)));
  }

  /** Tables placed anew, perhaps in other shards, would give old ids to new rows. */
  private CatalogState catchUp() {
    BooleanSupplier reaches = () -> reachAsRead() >= expectedReach;
    if (isLost()
        || (!reaches.getAsBoolean() && reportUnless(reaches, Catalog.epochOf(expectedReach)))) {
      throw new PipelineException(loss().sentence());
    }
    if (expectedReach >= 0) {
      expectedReach = Math.max(expectedReach, reachAsRead());
    }
    return state;
  }

  /**
   * Receipts go back with the catalog when all of Kafka does, so this leaves one that no record
   * matches. It writes first, as a deposed leader would only seem to lack the end.
   */
  private boolean reportUnless(BooleanSupplier whole, int epoch) {
    long offset = write(new CatalogRecord(null, List.of(), Map.of(), null, null).encode());
    readOn();
    if (basis() < offset) {
      throw new PipelineException("a broker that is behind answered for " + partition);
    }
    if (whole.getAsBoolean()) {
      return false;
    }
    receipts.add(new Receipt(topicId(), offset, -1, epoch));
    return true;
  }

  private void readOn() {
    // A topic that was made anew can have the same offsets.
    if (last != null && !fetch(last.offset(), 1).stream().findFirst().equals(Optional.of(last))) {
      state = new CatalogState(new byte[0]);
      snapshotOffset = -1;
      reachOffset = 0;
      outdated = false;
      checksums.clear();
      last = null;
    }
    long end = end();
    if (last == null) {
      lost = end == 0 && topics.isWritten(Topic.SCHEMAS) && end() == 0;
    }
    long offset = last == null ? 0 : last.offset() + 1;
    while (offset < end) {
      List<Fetches.Fetched> records = fetch(offset, FETCH_BYTES);
      if (records.isEmpty()) {
        lost = true;
        offset = Math.max(offset + 1, topics.extent(partition).start());
        // The snapshot that makes up for the trim may be newer than the end that was known.
        end = end();
      }
      for (Fetches.Fetched record : records) {
        apply(record.value(), record.offset());
        checksums.put(record.offset(), CatalogReceipts.checksum(record.value()));
        last = record;
        offset = record.offset() + 1;
      }
    }
    markKey = state.markKey();
    if (outdated) {
      throw new UpgradeNeededException();
    }
  }

  private List<Fetches.Fetched> fetch(long offset, int maxBytes) {
    return brokerClients.use(brokerClient ->
        new Fetches(brokerClient, Topics.failsAsMissing(partition))
            .from(partition, offset, maxBytes));
  }

  private long end() {
    return brokerClients.use(
        brokerClient -> new Fetches(brokerClient, Topics.failsAsMissing(partition)).end(partition));
  }

  private void apply(Slice bytes, long offset) {
    if (StateVersion.isEarlier(bytes)) {
      outdated = true;
      return;
    }
    CatalogRecord record = CatalogRecord.decode(bytes);
    CatalogRecord.Snapshot snapshot = record.snapshot();
    long basis = requireNonNullElse(record.basis(), Long.MAX_VALUE);
    if (snapshot == null ? basis < snapshotOffset : basis != offset - 1) {
      return;
    }
    if (snapshot != null) {
      state = new CatalogState(snapshot.archived());
      snapshotOffset = offset;
      checksums.clear();
      outdated = false;
      lost = false;
    }
    int epochBefore = epoch();
    boolean wasNew = isNew();
    state.apply(record);
    if (snapshot != null
        || epoch() != epochBefore
        || isNew() != wasNew
        || !record.gates().isEmpty()) {
      reachOffset = offset;
    }
    lost &= record.ownedTopics() != null;
  }
}
