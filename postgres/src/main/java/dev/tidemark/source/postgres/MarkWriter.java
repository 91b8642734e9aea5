package dev.tidemark.source.postgres;

import dev.tidemark.source.MarkKey;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.log.MarkCipher;
import dev.tidemark.source.postgres.log.Messages;
import java.util.List;
import java.util.function.Supplier;

/**
 * Logs one connection's marks. It encrypts them first, so the server's statement log has none. The
 * key is asked for each time, as a connection can outlive a catalog.
 */
record MarkWriter(Database database, Names names, Supplier<MarkKey> key) {
  long write(List<byte[]> marks) {
    return Long.parseLong(call("mark", marks));
  }

  void request(List<byte[]> marks) {
    var _ = call("request", marks);
  }

  private String call(String function, List<byte[]> marks) {
    if (marks.stream().anyMatch(mark -> mark.length > Messages.MAX_PAYLOAD_BYTES)) {
      throw new IllegalArgumentException("a mark is over " + Messages.MAX_PAYLOAD_BYTES + " bytes");
    }
    database.requireIdle();
    MarkCipher cipher = new MarkCipher(key.get().bytes());
    Object encrypted = marks.stream().map(cipher::encrypt).toArray(byte[][]::new);
    return database.text(names.sql("SELECT @name@.%s(?)".formatted(function)), encrypted);
  }
}
