package dev.tidemark.audit;

import dev.tidemark.bytes.Slice;
import dev.tidemark.checker.evidence.Columns;
import dev.tidemark.checker.evidence.Deadline;
import dev.tidemark.checker.evidence.RowIdentity;
import dev.tidemark.checker.source.Scope;
import dev.tidemark.checker.source.SourceLog;
import dev.tidemark.store.client.LogHandler;
import dev.tidemark.store.client.LogReader;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.client.StoreSnapshot;
import dev.tidemark.store.protocol.ColumnType;
import dev.tidemark.store.protocol.Reply;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.protocol.TableDefinition;
import dev.tidemark.store.protocol.TableSpec;
import dev.tidemark.store.protocol.Transaction;
import dev.tidemark.store.protocol.Visibility;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The store's log, through its client. A snapshot of the store matches no one position, so the
 * baseline is a snapshot plus the commits up to the start that it did not see.
 */
public final class StoreLog implements SourceLog {
  private static final String OWNER = "checker";
  private static final int POLL_MILLIS = 100;

  private final String url;
  private final Scope scope;
  private final StoreClient baselineClient;
  private final StoreSnapshot snapshot;
  private final long seenUpTo;
  private final long start;
  private volatile boolean closed;

  public StoreLog(String url, Scope scope) throws IOException {
    this.url = url;
    this.scope = scope;
    try (StoreClient client = StoreClient.connect(url, OWNER)) {
      seenUpTo = client.status().logEnd();
      Visibility earlier = client.look(0).visibility();
      long lowestUnused = client.commit(noOp()).txid();
      while (!seesAllBelow(earlier, lowestUnused)) {
        Deadline.nap();
        earlier = client.look(0).visibility();
      }
      baselineClient = StoreClient.connect(url, OWNER);
      snapshot = baselineClient.snapshot();
      start = client.commit(noOp()).pos();
    } catch (StoreException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static boolean seesAllBelow(Visibility visibility, long txid) {
    return visibility.end() >= txid && visibility.running().stream().allMatch(id -> id >= txid);
  }

  private static Transaction noOp() {
    return new Transaction().message(OWNER, Slice.utf8("no-op"));
  }

  @Override
  public long start() {
    return start;
  }

  @Override
  public void baseline(Writes rows) {
    try (StoreClient _ = baselineClient;
        StoreClient client = StoreClient.connect(url, OWNER)) {
      Handler unseen = new Handler(rows, null, txid -> !snapshot.visibility().sees(txid), start);
      for (LogReader log = client.log(seenUpTo); log.pos() < start; ) {
        log.poll(unseen, POLL_MILLIS);
      }
      for (TableDefinition definition : definitions(client)) {
        TableSpec spec = definition.spec();
        Scope.Captured table = scope.table(spec.schema(), spec.name());
        if (table != null) {
          snapshot.readAll(
              definition.relation(),
              image -> rows.write(table.name(), RowIdentity.NONE, identity(table, spec, image)));
        }
      }
    }
  }

  @Override
  public void follow(long after, Sink sink) throws IOException {
    try (StoreClient client = StoreClient.connect(url, OWNER)) {
      Handler handler = new Handler(sink, sink, _ -> true, Long.MAX_VALUE);
      for (LogReader log = client.log(after); !closed; ) {
        log.poll(handler, POLL_MILLIS);
      }
    } catch (StoreException e) {
      if (e.reason() == StoreException.Reason.EXPIRED) {
        throw new IllegalStateException("the source discarded log that the checker needs", e);
      }
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public long touch() throws IOException {
    return call(client -> client.commit(noOp()).pos());
  }

  @Override
  public Map<String, Columns> tables() throws IOException {
    return columns(call(StoreLog::definitions), scope);
  }

  public static Map<String, Columns> columns(List<TableDefinition> definitions, Scope scope) {
    Map<String, Columns> columns = new TreeMap<>();
    for (TableDefinition definition : definitions) {
      TableSpec spec = definition.spec();
      Scope.Captured table = scope.table(spec.schema(), spec.name());
      if (table != null) {
        List<String> key = spec.key().stream().map(at -> spec.columns().get(at).name()).toList();
        Map<String, String> types = new LinkedHashMap<>();
        spec.columns().forEach(column -> types.put(column.name(), typeName(column.type())));
        columns.put(table.name(), table.columns(key, types));
      }
    }
    return columns;
  }

  private static String typeName(ColumnType type) {
    return switch (type) {
      case DATE -> "date";
      case TIMESTAMP -> "timestamp with time zone";
      case DECIMAL -> "numeric";
      case INTEGER -> "bigint";
      case BOOLEAN -> "boolean";
      case TEXT, JSON -> "text";
    };
  }

  public static List<TableDefinition> definitions(StoreClient client) {
    return client.describe(client.list().stream().map(Reply.Listing::relation).toList());
  }

  private <T> T call(Function<StoreClient, T> action) throws IOException {
    try (StoreClient client = StoreClient.connect(url, OWNER)) {
      return action.apply(client);
    } catch (StoreException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static long identity(Scope.Captured table, TableSpec spec, @Nullable Slice image) {
    return new StoreImages(table, spec).identity(image);
  }

  @Override
  public void close() {
    closed = true;
  }

  private final class Handler implements LogHandler {
    private final Writes writes;
    private final @Nullable Sink commits;
    private final LongPredicate wantedTxids;
    private final long lastPos;
    private long pos;
    private long txid;
    private long commitMicros;
    private boolean wanted;

    Handler(Writes writes, @Nullable Sink commits, LongPredicate wantedTxids, long lastPos) {
      this.writes = writes;
      this.commits = commits;
      this.wantedTxids = wantedTxids;
      this.lastPos = lastPos;
    }

    @Override
    public void begin(long newPos, long newTxid, long newCommitMicros) {
      pos = newPos;
      txid = newTxid;
      commitMicros = newCommitMicros;
      wanted = pos <= lastPos && wantedTxids.test(txid);
    }

    @Override
    public void change(TableDefinition definition, @Nullable Slice before, @Nullable Slice after) {
      TableSpec spec = definition.spec();
      Scope.Captured table = scope.table(spec.schema(), spec.name());
      if (table != null && wanted) {
        writes.write(table.name(), identity(table, spec, before), identity(table, spec, after));
      }
    }

    @Override
    public void defined(TableDefinition definition, TableDefinition.Cause cause) {
      if (cause == TableDefinition.Cause.TRUNCATED || cause == TableDefinition.Cause.DROPPED) {
        change(definition, null, null);
      }
    }

    @Override
    public void message(String channel, Slice content) {}

    @Override
    public void commit() {
      if (commits != null) {
        commits.commit(pos, txid, commitMicros);
      }
    }
  }
}
