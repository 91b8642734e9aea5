package dev.tidemark.store.client;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.store.protocol.LogBlock;
import dev.tidemark.store.protocol.LogEntries;
import dev.tidemark.store.protocol.LogSplitter;
import dev.tidemark.store.protocol.Reply;
import dev.tidemark.store.protocol.Request;
import dev.tidemark.store.protocol.StoreException;
import dev.tidemark.store.protocol.TableDefinition;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the store's log. The connection is idle while a handler runs, so the handler may use the
 * client.
 */
public final class LogReader {
  private final Connection connection;
  private final LogSplitter splitter;
  private final Map<Long, TableDefinition> byVersion = new HashMap<>();
  private long pos;
  private boolean insideTransaction;

  LogReader(Connection connection, long afterPos) {
    this.connection = connection;
    splitter = new LogSplitter(afterPos);
    pos = afterPos;
  }

  /** The position of the last transaction that was delivered whole. */
  public long pos() {
    return pos;
  }

  /**
   * Delivers about a megabyte of whole transactions, waiting at most {@code waitMillis} for the
   * first. Returns whether there were any.
   *
   * @throws StoreException with {@code EXPIRED} if the next commit is gone
   */
  public boolean poll(LogHandler handler, int waitMillis) {
    long startPos = pos;
    LogEntries.Visitor visitor = new Resolver(handler);
    LogBlock block = splitter.next();
    if (block == null) {
      fetch(waitMillis);
      block = splitter.next();
    }
    // Once more bytes were needed to end a transaction, stop there, or a backlog would never
    // return.
    boolean overran = false;
    while (block != null || insideTransaction || (pos == startPos && splitter.fedPos() > pos)) {
      if (block == null) {
        overran = true;
        fetch(0);
      } else {
        deliver(block, handler, visitor);
        if (overran && block.last()) {
          break;
        }
      }
      block = splitter.next();
    }
    return pos != startPos;
  }

  private void fetch(int waitMillis) {
    boolean partial = splitter.fedPos() > pos;
    Slice bytes = connection.fetch(new Request.ReadLog(splitter.fedPos(), waitMillis));
    if (partial && bytes.length() == 0) {
      throw new DamagedDataException("the store's log ends inside a transaction");
    }
    splitter.feed(bytes);
  }

  private void deliver(LogBlock block, LogHandler handler, LogEntries.Visitor visitor) {
    if (!insideTransaction) {
      handler.begin(block.pos(), block.txid(), block.commitMicros());
    }
    insideTransaction = !block.last();
    LogEntries.read(block.entries(), visitor);
    if (block.last()) {
      pos = block.pos();
      handler.commit();
    }
  }

  /** A change is logged only after its definition is visible, so the history must hold it. */
  private TableDefinition definition(long version) {
    TableDefinition table = byVersion.get(version);
    if (table == null) {
      for (TableDefinition known :
          connection.call(new Request.History(), Reply.Definitions.class).tables()) {
        byVersion.putIfAbsent(known.version(), known);
      }
      table = byVersion.get(version);
    }
    if (table == null) {
      throw new StoreException(StoreException.Reason.EXPIRED, "the log has expired");
    }
    return table;
  }

  private final class Resolver implements LogEntries.Visitor {
    private final LogHandler handler;

    Resolver(LogHandler handler) {
      this.handler = handler;
    }

    @Override
    public void change(long version, @Nullable Slice before, @Nullable Slice after) {
      handler.change(definition(version), before, after);
    }

    @Override
    public void defined(TableDefinition table, TableDefinition.Cause cause, @Nullable Slice fill) {
      if (cause != TableDefinition.Cause.CREATED) {
        byVersion
            .values()
            .removeIf(old -> old.relation() == table.relation() && old.version() < table.version());
      }
      if (cause != TableDefinition.Cause.DROPPED) {
        byVersion.put(table.version(), table);
      }
      if (cause == TableDefinition.Cause.REWRITTEN) {
        handler.rewritten(table, fill);
      } else {
        handler.defined(table, cause);
      }
    }

    @Override
    public void message(String channel, Slice content) {
      handler.message(channel, content);
    }
  }
}
