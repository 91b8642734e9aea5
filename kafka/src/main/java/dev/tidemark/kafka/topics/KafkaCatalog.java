package dev.tidemark.kafka.topics;

import dev.tidemark.follow.journal.Catalog;
import dev.tidemark.follow.journal.Halt;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.model.progress.ShardProgress;
import dev.tidemark.model.table.GateHistory;
import dev.tidemark.model.table.KeyedTopic;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.model.table.TableRecord;
import dev.tidemark.model.table.Tombstone;
import dev.tidemark.output.SchemaJson;
import dev.tidemark.source.MarkKey;
import dev.tidemark.source.SourceAdmin.Problem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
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
  private static final int GATES_PER_RECORD = 200;

  /** What to tell an operator while it is lost. */
  public static final Problem LOSS =
      new Problem(Halt.LOST_CATALOG.reason(), "run tidemark new-epoch");

  private final Topics topics;
  private final CatalogReader reader;
  private final CatalogLog log;
  private final CatalogLock lock;

  /** The last fold that was found to have every table that other topics tell of. */
  private @Nullable CatalogState compared;

  public KafkaCatalog(BrokerClientPool brokerClients, Topics topics) {
    this.topics = topics;
    reader = new CatalogReader(brokerClients, topics);
    log = new CatalogLog(brokerClients, topics, reader);
    lock = new CatalogLock(log::catchUp);
  }

  @Override
  public Optional<Binding> binding() {
    return lock.read(() -> reader.state().binding());
  }

  @Override
  public Binding bind(Binding wanted) {
    return lock.get(() -> {
      log.catchUp();
      // Also if it changes nothing: a deposed leader still answers reads, but can take no write.
      log.append(new CatalogRecord(wanted, List.of(), Map.of(), null, null));
      return reader.state().binding().orElseThrow();
    });
  }

  @Override
  public Binding bind(Binding last, Binding next, List<TableRecord> records) {
    write(records, record -> record.between(last, next));
    return lock.get(() -> reader.state().binding().orElseThrow());
  }

  @Override
  public int brokers() {
    return topics.brokers().size();
  }

  @Override
  public OptionalInt partitionsOf(String topic) {
    return topics.maker().visible(List.of(topic)).values().stream()
        .mapToInt(found -> found.partitions().size())
        .findFirst();
  }

  @Override
  public MarkKey markKey() {
    MarkKey known = reader.markKey();
    return known != null ? known : findMarkKey();
  }

  private MarkKey findMarkKey() {
    return lock.get(() -> {
      MarkKey found;
      while ((found = log.catchUp().markKey()) == null) {
        log.append(new CatalogRecord(null, List.of(), Map.of(), null, null).with(MarkKey.random()));
      }
      return found;
    });
  }

  @Override
  public Map<TableName, TableRecord> tables() {
    return lock.read(() -> reader.state().tables());
  }

  @Override
  public Map<TableName, TableRecord> write(List<TableRecord> records) {
    for (List<TableRecord> some :
        records.stream().gather(Gatherers.windowFixed(TABLES_PER_RECORD)).toList()) {
      write(some, UnaryOperator.identity());
    }
    return lock.get(() -> reader.state().tables());
  }

  private void write(List<TableRecord> records, UnaryOperator<CatalogRecord> amend) {
    while (!writeIfCompared(records, amend)) {
      compareWithOutput();
    }
  }

  /**
   * A log that has gone back together with its receipts agrees with them, but may lack a table that
   * has been started. The search can take long, so it does not hold the lock, and its result is
   * recorded for other processes.
   */
  public void compareWithOutput() {
    record Look(CatalogState state, Optional<String> leadership, boolean wasCompared) {}
    Look before =
        lock.get(() -> {
          CatalogState state = reader.state();
          Optional<String> leadership = log.leadership();
          boolean wasCompared = leadership.filter(state::wasComparedUnder).isPresent();
          compared = wasCompared ? state : compared;
          return new Look(state, leadership, wasCompared);
        });
    if (before.wasCompared()) {
      return;
    }
    Set<TableName> started = CatalogRecovery.startedTables(topics);
    lock.run(() -> {
      log.catchUp();
      log.require(() -> started.stream().allMatch(reader.state()::mayKnow), reader.epoch());
      before.leadership().map(CatalogRecord::ofComparison).ifPresent(log::append);
      compared = before.state();
    });
  }

  /** False if a table is new, and the log has not been compared since it was last read anew. */
  private boolean writeIfCompared(List<TableRecord> records, UnaryOperator<CatalogRecord> amend) {
    return lock.get(() -> {
      CatalogState state = log.catchUp();
      if (!state.equals(compared)
          && !records.stream().allMatch(one -> state.isPlaced(one.name()))) {
        return false;
      }
      log.append(
          amend.apply(
              DroppedTables.namesakes(topics, state, records, reader.basis())
                  .orElseGet(
                      () -> new CatalogRecord(null, records, Map.of(), reader.basis(), null))));
      return true;
    });
  }

  @Override
  public Set<KeyedTopic> keyedTopics() {
    return lock.read(() -> reader.state().keyedTopics());
  }

  @Override
  public List<List<TableName>> formerNames() {
    return lock.read(() -> reader.state().formerNames());
  }

  @Override
  public List<GateHistory> gates() {
    return lock.read(() -> reader.state().gates.gates());
  }

  @Override
  public boolean reviseGates(List<GateHistory> records) {
    return lock.get(() -> {
      log.catchUp();
      for (List<GateHistory> some :
          records.stream().gather(Gatherers.windowFixed(GATES_PER_RECORD)).toList()) {
        log.append(CatalogRecord.ofGates(some));
      }
      return records.stream().allMatch(reader.state().gates::has);
    });
  }

  @Override
  public void archive(Set<Tombstone> forgotten) {
    lock.run(() -> {
      log.catchUp().snapshot(forgotten, reader.basis()).ifPresent(log::append);
      log.trim();
    });
  }

  @Override
  public Map<TableName, Tombstone> allTombstones() {
    return lock.get(() -> {
      Map<TableName, Tombstone> all = new HashMap<>(tombstones());
      all.putAll(archived());
      return all;
    });
  }

  @Override
  public List<ShardProgress> endings() {
    List<ShardProgress> all = new ArrayList<>();
    topics.readIntact(
        Topic.SCHEMAS, record -> SchemaJson.lastReport(record.value()).ifPresent(all::add));
    return all;
  }

  /** Those that it holds no longer. */
  Map<TableName, Tombstone> archived() {
    return lock.get(() ->
        log.catchUp().hasArchive()
            ? DroppedTables.read(topics, table -> reader.state().mayBeArchived(table.table()))
            : Map.of());
  }

  @Override
  public long reach() {
    return lock.read(reader::reach);
  }

  @Override
  public void expect(long reach) {
    lock.run(() -> {
      log.expect(reach);
      log.catchUp();
    });
  }

  /** The {@code LayoutDigest}s of the configs with which nodes have started. */
  public Set<String> configs() {
    return lock.read(() -> reader.state().configs());
  }

  public void addConfig(String digest) {
    lock.run(() -> {
      if (!configs().contains(digest)) {
        log.append(CatalogRecord.ofConfig(digest));
      }
    });
  }

  /** The ids of the topics that the pipeline may have written to; zero where it is not known. */
  Map<String, Uuid> ownedTopics() {
    return lock.read(() -> reader.state().ownedTopics());
  }

  void recordOwned(Map<String, Uuid> ids) {
    lock.run(() -> {
      Map<String, Uuid> known = reader.state().ownedTopics();
      ids.entrySet().stream()
          .filter(id -> !id.getValue().equals(known.get(id.getKey())))
          .gather(Gatherers.windowFixed(TABLES_PER_RECORD))
          .toList()
          .forEach(some -> {
            Map<String, String> texts = new TreeMap<>();
            some.forEach(id -> texts.put(id.getKey(), id.getValue().toString()));
            log.catchUp();
            log.append(new CatalogRecord(null, List.of(), texts, null, null));
          });
    });
  }

  /** Whether records have been deleted, and {@link #restore} has yet to make up for them. */
  public boolean isLost() {
    return lock.get(log::isLost);
  }

  public boolean hasGoneBack() {
    return lock.get(log::hasGoneBack);
  }

  /** Routes may be missing, so every table has to start again, in a new epoch. */
  void restore(
      Binding next, List<Placement> salvaged, List<Tombstone> dead, List<Placement> eventsTopics) {
    lock.run(() -> {
      if (!isLost()) {
        throw new PipelineException("another command has rebuilt the catalog meanwhile");
      }
      List<TableRecord> tables =
          CatalogRecovery.salvage(reader.state().tables(), salvaged, dead, eventsTopics);

      // Some nodes may remember a key that others can no longer read.
      log.append(
          new CatalogRecord(next.above(log.highestEpoch()), tables, null, null, null)
              .with(MarkKey.random()));
    });
  }
}
