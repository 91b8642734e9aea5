package dev.tidemark.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidemark.client.Blobs;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyIn;

/**
 * Writes rows in the text format of {@code COPY}. A blob is streamed, as it may exceed the heap.
 */
final class CopyWriter {
  private static final int BUFFER_BYTES = 64 << 10;

  /** The most that one byte of a value can become. */
  private static final int ESCAPED_BYTES = 4;

  /** As {@link Blobs#copy}. */
  interface BlobSource {
    void copy(String reference, OutputStream out) throws IOException;
  }

  private final Database database;
  private final BlobSource blobs;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int length;
  private @Nullable CopyIn copy;

  CopyWriter(Database database, BlobSource blobs) {
    this.database = database;
    this.blobs = blobs;
  }

  /** As {@link Database#copyInto}. */
  void into(String table, Consumer<CopyWriter> rows) {
    copy = database.copyInto(table);
    length = 0;
    rows.accept(this);
    send();
  }

  void field(@Nullable Object value) {
    if (value == null) {
      plain("\\N");
    } else {
      value(value, false);
    }
  }

  /** One item of a field that is an array of text. */
  void item(@Nullable Object value) {
    if (value == null) {
      plain("NULL");
    } else {
      plain('"');
      value(value, true);
      plain('"');
    }
  }

  void plain(char ascii) {
    makeRoom();
    buffer[length++] = (byte) ascii;
  }

  private void plain(String ascii) {
    for (int index = 0; index < ascii.length(); index++) {
      plain(ascii.charAt(index));
    }
  }

  private void value(Object value, boolean inArray) {
    String text = Cells.text(value);
    if (text.isEmpty() || text.charAt(0) != 0) {
      write(text.getBytes(UTF_8), inArray);
      return;
    }
    try {
      blobs.copy(
          text,
          new OutputStream() {
            @Override
            public void write(int next) {
              escape((byte) next, inArray);
            }
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Most values need no escape, and are copied at once. */
  private void write(byte[] text, boolean inArray) {
    boolean plain = text.length <= BUFFER_BYTES - length;
    for (int at = 0; at < text.length && plain; at++) {
      plain = text[at] != '\\' && text[at] != '"' && (text[at] < 0 || text[at] >= ' ');
    }
    if (plain) {
      System.arraycopy(text, 0, buffer, length, text.length);
      length += text.length;
      return;
    }
    for (byte next : text) {
      escape(next, inArray);
    }
  }

  private void escape(byte next, boolean inArray) {
    makeRoom();
    if (inArray && (next == '"' || next == '\\')) {
      buffer[length++] = '\\';
      buffer[length++] = '\\';
    }
    if (next == '\\' || next == '\t' || next == '\n' || next == '\r') {
      buffer[length++] = '\\';
      buffer[length++] =
          (byte) (next == '\t' ? 't' : next == '\n' ? 'n' : next == '\r' ? 'r' : next);
    } else {
      buffer[length++] = next;
    }
  }

  private void makeRoom() {
    if (length > BUFFER_BYTES - ESCAPED_BYTES) {
      send();
    }
  }

  private void send() {
    try {
      requireNonNull(copy).writeToCopy(buffer, 0, length);
      length = 0;
    } catch (SQLException e) {
      throw new MirrorException(e);
    }
  }
}
