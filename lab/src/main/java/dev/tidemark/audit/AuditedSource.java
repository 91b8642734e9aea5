package dev.tidemark.audit;

import dev.tidemark.bytes.Slice;
import dev.tidemark.checker.evidence.Balances;
import dev.tidemark.checker.evidence.Findings;
import dev.tidemark.checker.source.Scope;
import dev.tidemark.store.client.LogHandler;
import dev.tidemark.store.client.LogReader;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.protocol.GeneratedRows;
import dev.tidemark.store.protocol.RowGenerator;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.protocol.TableDefinition;
import dev.tidemark.store.protocol.TableSpec;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a store must hold, worked out without reading a table: the generated rows, plus every change
 * in the log. A part takes a share of the former, and the changes of a share of the tables.
 */
final class AuditedSource implements LogHandler {
  private static final int POLL_MILLIS = 100;
  private static final long EMPTY_LOG_POS = 1;
  private static final long BLOCK_ROWS = 100_000;

  private final Scope scope;
  private final AuditPart part;
  private final Balances balances;
  private final Findings findings;
  private final BiConsumer<String, Slice> messages;
  private final Map<Long, Optional<Known>> byVersion = new HashMap<>();
  private final LongAdder generatedRows = new LongAdder();
  private final long startPos;
  private volatile long pos;
  private long beginMicros;
  private volatile long commitMicros;
  private volatile Latest latest = new Latest(0, 0, 0);
  private long changesInCommit;

  /** The last commit that changed a captured table, and how many changes there were up to it. */
  record Latest(long pos, long commitMicros, long changes) {}

  private record Known(String name, StoreImages images) {}

  AuditedSource(
      Scope scope,
      AuditPart part,
      Balances balances,
      Findings findings,
      long startPos,
      BiConsumer<String, Slice> messages) {
    this.startPos = startPos;
    this.scope = scope;
    this.part = part;
    this.balances = balances;
    this.findings = findings;
    this.messages = messages;
  }

  Latest latest() {
    return latest;
  }

  /** How long the log has gone on since the latest change, by the source's clock. */
  Duration quiet() {
    long nowMicros = commitMicros;
    return Duration.ofMillis((nowMicros - latest.commitMicros()) / 1000);
  }

  /** Whether it has read the log that there was when the audit began. */
  boolean caughtUp() {
    return pos >= startPos;
  }

  long generatedRows() {
    return generatedRows.sum();
  }

  /** Runs in parallel, in the pool of the calling thread. */
  void addGenerated(TableSpec spec) {
    GeneratedRows rows = spec.generated();
    Scope.Captured table = scope.table(spec.schema(), spec.name());
    if (rows == null || table == null) {
      return;
    }
    StoreImages images = new StoreImages(table, spec);
    LongStream.range(0, Math.ceilDiv(rows.rows(), BLOCK_ROWS))
        .filter(block -> block % part.count() == part.index())
        .parallel()
        .forEach(block -> {
          RowGenerator generator = new RowGenerator(rows.seed());
          long count = Math.min(BLOCK_ROWS, rows.rows() - block * BLOCK_ROWS);
          long identities = 0;
          for (long row = 1; row <= count; row++) {
            identities += images.identity(generator.row(block * BLOCK_ROWS + row));
          }
          balances.addSource(table.name(), count, identities);
          generatedRows.add(count);
        });
  }

  /** Reads the log from its very beginning, until the thread is interrupted. */
  void follow(String url) {
    try (StoreClient store = StoreClient.connect(url, Audit.OWNER)) {
      for (LogReader log = store.log(EMPTY_LOG_POS); !Thread.currentThread().isInterrupted(); ) {
        log.poll(this, POLL_MILLIS);
      }
    } catch (StoreException e) {
      throw new IllegalStateException("an audit needs the store's whole log: " + e.getMessage(), e);
    }
  }

  @Override
  public void begin(long newPos, long txid, long newCommitMicros) {
    pos = newPos;
    beginMicros = newCommitMicros;
    changesInCommit = 0;
  }

  @Override
  public void change(TableDefinition definition, @Nullable Slice before, @Nullable Slice after) {
    Known table = known(definition).orElse(null);
    changesInCommit += table == null ? 0 : 1;
    if (table != null && part.owns(table.name().hashCode())) {
      balances.addSource(
          table.name(),
          (after == null ? 0 : 1) - (before == null ? 0 : 1),
          table.images().identity(after) - table.images().identity(before));
    }
  }

  private Optional<Known> known(TableDefinition definition) {
    TableSpec spec = definition.spec();
    return byVersion.computeIfAbsent(
        definition.version(),
        _ ->
            Optional.ofNullable(scope.table(spec.schema(), spec.name()))
                .map(table -> new Known(table.name(), new StoreImages(table, spec))));
  }

  @Override
  public void defined(TableDefinition definition, TableDefinition.Cause cause) {
    if (cause != TableDefinition.Cause.CREATED) {
      known(definition)
          .ifPresent(
              table -> findings.add(table.name(), "an audit cannot follow its redefinition"));
    }
  }

  @Override
  public void message(String channel, Slice content) {
    if (pos > startPos) {
      messages.accept(channel, content);
    }
  }

  @Override
  public void commit() {
    if (changesInCommit > 0) {
      latest = new Latest(pos, beginMicros, latest.changes() + changesInCommit);
    }
    commitMicros = beginMicros;
  }
}
