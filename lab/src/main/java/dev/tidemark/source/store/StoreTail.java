package dev.tidemark.source.store;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.table.Shape;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Description;
import dev.tidemark.source.LogExclusions;
import dev.tidemark.source.LogListener;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.store.client.LogHandler;
import dev.tidemark.store.client.LogReader;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.protocol.Reply;
import dev.tidemark.store.protocol.TableDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The store's log from the pipeline's cursor on. */
final class StoreTail implements LogTail {
  private final StoreClient client;
  private final SourceOptions options;
  private final LogExclusions exclusions;
  private final long start;
  private final long confirmedBefore;
  private final long end;
  private final long boot;
  private final LogReader reader;
  private final Map<Long, Projection> byVersion = new HashMap<>();
  private final ByteWriter beforeBuffer = new ByteWriter(256);
  private final ByteWriter afterBuffer = new ByteWriter(256);
  private long revision;

  StoreTail(StoreClient client, SourceOptions options) {
    this.client = client;
    Reply.Position cursor = client.resumeCursor(options.pipeline());
    start = cursor.pos();
    confirmedBefore = cursor.confirmed();
    options.exclusions().refresh();
    List<Long> listed =
        client.list().stream()
            .filter(table ->
                options.hidesColumns(table.relation(), new TableName(table.schema(), table.name())))
            .map(table -> table.relation())
            .toList();
    exclusions =
        options
            .exclusions()
            .inLog(start, client.describe(listed).stream().map(Projection::columns).toList());
    this.options = options.with(exclusions);
    end = client.status().logEnd();
    boot = StoreSession.boot(client);
    reader = client.log(start);
  }

  @Override
  public String identity() {
    return client.identity();
  }

  @Override
  public long start() {
    return start;
  }

  @Override
  public long confirmedBefore() {
    return confirmedBefore;
  }

  @Override
  public long end() {
    return end;
  }

  @Override
  public long boot() {
    return boot;
  }

  @Override
  public void poll(LogListener listener, int waitMillis) {
    Calls.run(() -> reader.poll(new Forwarder(exclusions.watching(listener)), waitMillis));
  }

  @Override
  public void confirm(long pos) {
    Calls.run(() -> client.confirm(pos));
  }

  @Override
  public void close() {
    client.close();
  }

  /** Passes on a transaction only if it holds something for this pipeline. */
  private final class Forwarder implements LogHandler {
    private final LogListener listener;
    private long pos;
    private long txid;
    private long commitMicros;
    private boolean begun;

    Forwarder(LogListener listener) {
      this.listener = listener;
    }

    @Override
    public void begin(long pos, long txid, long commitMicros) {
      this.pos = pos;
      this.txid = txid;
      this.commitMicros = commitMicros;
    }

    @Override
    public void change(TableDefinition table, @Nullable Slice before, @Nullable Slice after) {
      if (revision != exclusions.revision()) {
        revision = exclusions.revision();
        byVersion.clear();
      }
      Projection projection = byVersion.get(table.version());
      if (projection == null) {
        projection = new Projection(table, options);
        byVersion.put(table.version(), projection);
      }
      if (projection.description() instanceof Description.Usable(Shape shape)) {
        begun()
            .change(
                table.relation(),
                shape.layout(),
                before == null ? null : projection.apply(before, beforeBuffer),
                after == null ? null : projection.apply(after, afterBuffer));
      } else {
        // Its images may hold an excluded column under another name.
        begun().altered(table.relation(), projection.description(), true);
      }
    }

    @Override
    public void defined(TableDefinition table, TableDefinition.Cause cause) {
      byVersion.values().removeIf(old -> old.relation() == table.relation());
      switch (cause) {
        case CREATED -> {}
        case TRUNCATED -> begun().truncate(table.relation());
        case DROPPED -> begun().altered(table.relation(), new Description.Dropped(), true);
        case ALTERED, REWRITTEN -> {
          exclusions.learn(List.of(Projection.columns(table)));
          begun()
              .altered(
                  table.relation(),
                  new Projection(table, options).description(),
                  cause == TableDefinition.Cause.REWRITTEN);
        }
      }
    }

    @Override
    public void message(String channel, Slice content) {
      if (channel.equals(options.pipeline())) {
        begun().mark(content);
      }
    }

    @Override
    public void commit() {
      if (begun) {
        begun = false;
        listener.commit();
      }
    }

    private LogListener begun() {
      if (!begun) {
        begun = true;
        listener.begin(pos, txid, commitMicros);
      }
      return listener;
    }
  }
}
