package dev.tidemark.store.server;

import dev.tidemark.store.protocol.Reply;
import dev.tidemark.store.rows.PinnedView;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** What a server is. */
sealed interface Role extends AutoCloseable permits Primary, Replica {
  String identity();

  /** A view for a read of the relation, or of any table if that is zero. */
  PinnedView open(long relation, Reply.@Nullable Sight atLeast) throws InterruptedException;

  /** All connections must have ended. */
  @Override
  void close() throws IOException;
}
