package dev.tidemark.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.client.Blobs;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.stream.Collectors;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/** Streams a row with blobs from Kafka into the mirror, as it may be larger than the heap. */
final class LargeRows {
  /** As {@link Blobs#copy}. */
  interface BlobSource {
    void copy(String reference, OutputStream out) throws IOException;
  }

  private LargeRows() {}

  /** After a failure the row is unfinished, and the connection can only be closed. */
  static void insert(Connection database, String table, Map<String, Object> cells, BlobSource blobs)
      throws SQLException {
    String columns = cells.keySet().stream().map(Sql::quote).collect(Collectors.joining(", "));
    PGCopyOutputStream csv =
        new PGCopyOutputStream(
            database.unwrap(PGConnection.class),
            "COPY %s (%s) FROM STDIN (FORMAT csv)".formatted(table, columns));
    OutputStream field = new QuoteDoubler(csv);
    try {
      String opening = "\"";
      for (Object value : cells.values()) {
        csv.write(opening.getBytes(UTF_8));
        if (Blobs.isReference(value)) {
          blobs.copy(value.toString(), field);
        } else {
          field.write(value.toString().getBytes(UTF_8));
        }
        opening = "\",\"";
      }
      csv.write("\"\n".getBytes(UTF_8));
      csv.endCopy();
    } catch (IOException e) {
      throw new SQLException("a large row could not be written to " + table, e);
    }
  }

  private static final class QuoteDoubler extends FilterOutputStream {
    QuoteDoubler(OutputStream out) {
      super(out);
    }

    @Override
    public void write(int next) throws IOException {
      if (next == '"') {
        out.write(next);
      }
      // The driver refuses a negative byte.
      out.write(next & 0xff);
    }
  }
}
