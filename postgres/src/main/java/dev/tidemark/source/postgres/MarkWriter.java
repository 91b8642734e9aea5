package dev.tidemark.source.postgres;

import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.log.MarkCipher;
import dev.tidemark.source.postgres.log.Messages;
import java.util.HexFormat;
import java.util.List;

/** Logs one connection's marks. It encrypts them first, so the server's statement log has none. */
final class MarkWriter {
  private final Database database;
  private final Names names;
  private final MarkCipher cipher;
  private final String secretHash;

  MarkWriter(Database database, Names names) {
    this.database = database;
    this.names = names;
    String sql = "SELECT encode(%1$s, 'hex'), sha256(%1$s)::text".formatted(Messages.SECRET);
    List<String> found =
        database
            .query(names.sql(sql), row -> List.of(row.getString(1), row.getString(2)))
            .getFirst();
    cipher = new MarkCipher(HexFormat.of().parseHex(found.getFirst()));
    secretHash = found.getLast();
  }

  long write(List<byte[]> marks) {
    return Long.parseLong(call("mark", marks));
  }

  void request(List<byte[]> marks) {
    var _ = call("request", marks);
  }

  /** A database that was set up anew has another secret, and no relay could read these marks. */
  private String call(String function, List<byte[]> marks) {
    if (marks.stream().anyMatch(mark -> mark.length > Messages.MAX_PAYLOAD_BYTES)) {
      throw new IllegalArgumentException("a mark is over " + Messages.MAX_PAYLOAD_BYTES + " bytes");
    }
    String sql =
        "SELECT @name@.%s(?) WHERE sha256(%s)::text = ?".formatted(function, Messages.SECRET);
    Object encrypted = marks.stream().map(cipher::encrypt).toArray(byte[][]::new);
    return database
        .find(names.sql(sql), encrypted, secretHash)
        .orElseThrow(() -> new SourceException("the database has been set up anew for Tidemark"));
  }
}
