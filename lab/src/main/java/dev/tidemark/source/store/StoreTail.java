package dev.tidemark.source.store;

import dev.tidemark.source.LogListener;
import dev.tidemark.source.LogTail;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.gate.LogGates;
import dev.tidemark.store.client.LogReader;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.protocol.Reply;

/** The store's log from the pipeline's cursor on. */
final class StoreTail implements LogTail {
  private final StoreClient client;
  private final LogGates gates;
  private final Forwarder forwarder;
  private final long start;
  private final long confirmedBefore;
  private final long end;
  private final long boot;
  private final LogReader reader;

  StoreTail(StoreClient client, SourceOptions options) {
    this.client = client;
    Reply.Position cursor = client.resumeCursor(options.pipeline());
    start = cursor.pos();
    confirmedBefore = cursor.confirmed();
    end = client.status().logEnd();
    boot = StoreSession.boot(client);
    gates = options.gates().inLog(boot);
    forwarder = new Forwarder(options.pipeline(), gates, options.spillDirectory());
    reader = client.log(start);
  }

  @Override
  public String identity() {
    return client.identity();
  }

  @Override
  public LogGates gates() {
    return gates;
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
    Calls.run(() -> reader.poll(forwarder.to(listener), waitMillis));
  }

  @Override
  public void confirm(long pos) {
    Calls.run(() -> client.confirm(pos));
  }

  @Override
  public void close() {
    client.close();
    forwarder.close();
  }
}
