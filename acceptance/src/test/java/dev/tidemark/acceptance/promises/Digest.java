package dev.tidemark.acceptance.promises;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidemark.acceptance.history.Event;
import dev.tidemark.acceptance.history.Row;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** The rows and digest of a lane, as docs/formats.md defines them. */
final class Digest {
  private final List<String> columns;
  private long rows;
  private long high;
  private long low;

  Digest(List<String> columns) {
    this.columns = columns;
  }

  void add(Event event) {
    if (event.is("truncate")) {
      rows = 0;
      high = 0;
      low = 0;
    }
    add(event.before(), -event.count());
    add(event.after(), event.count());
  }

  private void add(Row row, long count) {
    if (row != null) {
      HashValue128 hash = Hashing.xxh3_128().hashBytesTo128Bits(image(row));
      rows += count;
      high += count * hash.getMostSignificantBits();
      low += count * hash.getLeastSignificantBits();
    }
  }

  private byte[] image(Row row) {
    List<String> values = new ArrayList<>(row.values(columns));
    while (!values.isEmpty() && values.getLast() == null) {
      values.removeLast();
    }
    ByteArrayOutputStream image = new ByteArrayOutputStream();
    for (String value : values) {
      byte[] text = value == null ? new byte[0] : value.getBytes(UTF_8);
      int length = value == null ? 0 : text.length + 1;
      for (; length > 0x7f; length >>>= 7) {
        image.write(length | 0x80);
      }
      image.write(length);
      image.writeBytes(text);
    }
    return image.toByteArray();
  }

  long rows() {
    return rows;
  }

  String hex() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}
