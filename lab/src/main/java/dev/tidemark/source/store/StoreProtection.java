package dev.tidemark.source.store;

import dev.tidemark.source.Protection;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.store.client.StoreClient;
import dev.tidemark.store.protocol.Reply;
import java.util.OptionalLong;

/** Watches the store over one session's connection. */
record StoreProtection(StoreClient client, SourceOptions options) implements Protection {
  /** By size alone: the age limit cannot be put in bytes. */
  @Override
  public OptionalLong headroomBytes() {
    Reply.Status status = Calls.get(client::status);
    long confirmed = status.cursors().getOrDefault(options.pipeline(), status.logEnd());
    return OptionalLong.of(
        confirmed < status.logFloor() ? 0 : status.retainBytes() - (status.logEnd() - confirmed));
  }

  /** No read of the store is ever waited for, so there is none to end. */
  @Override
  public int yieldToWriters() {
    return Calls.get(client::status).writers();
  }

  @Override
  public void disconnect(String owner) {
    Calls.run(() -> client.disconnect(StoreSource.ownerName(options, owner)));
  }
}
