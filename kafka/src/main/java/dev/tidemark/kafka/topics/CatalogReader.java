package dev.tidemark.kafka.topics;

import static java.util.Objects.requireNonNullElse;

import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.StateVersion;
import dev.tidemark.bytes.UpgradeNeededException;
import dev.tidemark.follow.journal.Catalog.Binding;
import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.protocol.connection.BrokerClientPool;
import dev.tidemark.kafka.protocol.connection.Fetches;
import dev.tidemark.kafka.topics.CatalogReceipts.Receipt;
import dev.tidemark.source.MarkKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Folds the catalog's log as far as it goes, and anew if it has been replaced. For one thread at a
 * time.
 */
final class CatalogReader {
  private static final int FETCH_BYTES = 1 << 20;

  private final BrokerClientPool brokerClients;
  private final Topics topics;
  private final TopicPartition partition;
  private final UnaryOperator<Slice> convert;

  /** Of the records that have been read since the snapshot, by offset. */
  private final Map<Long, Long> checksums = new HashMap<>();

  private CatalogState state = new CatalogState(new byte[0]);
  private long snapshotOffset = -1;
  private Fetches.@Nullable Fetched last;
  private boolean lost;

  /** That of {@link #state}, for those who must not wait for the lock. */
  private volatile @Nullable MarkKey markKey;

  /** Of the last record that has raised the {@link #reach}. */
  private long reachOffset;

  /** Whether it has records of an earlier release that no snapshot has replaced. */
  private boolean outdated;

  CatalogReader(BrokerClientPool brokerClients, Topics topics) {
    this(brokerClients, topics, UnaryOperator.identity());
  }

  /** {@code convert} gives each stored record the form in which it is read. */
  CatalogReader(BrokerClientPool brokerClients, Topics topics, UnaryOperator<Slice> convert) {
    this.convert = convert;
    this.brokerClients = brokerClients;
    this.topics = topics;
    partition = topics.names().partition(Topic.CATALOG, 0);
  }

  CatalogState state() {
    return state;
  }

  @Nullable MarkKey markKey() {
    return markKey;
  }

  long snapshotOffset() {
    return snapshotOffset;
  }

  /** Whether the log's beginning is gone, and no later record has made up for it. */
  boolean lacksBeginning() {
    return lost;
  }

  /** Whether the receipt is for a record that should have been read, and was not. */
  boolean lacks(Receipt receipt) {
    return receipt.epoch() >= epoch()
        && receipt.offset() >= snapshotOffset
        && !Objects.equals(checksums.get(receipt.offset()), receipt.checksum());
  }

  void readOn() {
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
        apply(convert.apply(record.value()), record.offset());
        checksums.put(record.offset(), CatalogReceipts.checksum(record.value()));
        last = record;
        offset = record.offset() + 1;
      }
    }
    markKey = state.markKey();
    topics.note(state.binding().map(bound -> bound.history().shards()).orElse(null));
    if (outdated) {
      throw new UpgradeNeededException();
    }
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

  private boolean isNew() {
    return state.binding().filter(bound -> bound.history().isNew()).isPresent();
  }

  int epoch() {
    return state.binding().map(Binding::epoch).orElse(0);
  }

  long basis() {
    return last == null ? -1 : last.offset();
  }

  long reach() {
    return ((long) epoch() << Integer.SIZE) + reachOffset;
  }

  private List<Fetches.Fetched> fetch(long offset, int maxBytes) {
    return brokerClients.fetch(
        fetches -> fetches.from(partition, offset, maxBytes), Topics.failsAsMissing(partition));
  }

  private long end() {
    return brokerClients.fetch(fetches -> fetches.end(partition), Topics.failsAsMissing(partition));
  }
}
