package dev.tidemark.output.json;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Decimal;
import dev.tidemark.bytes.Slice;
import java.util.Arrays;

/**
 * Reads back the JSON that this package writes, and no other: the caller names what must come next.
 * Strings stay bytes, so an image comes back exactly as it was.
 */
public final class JsonScanner {
  private static final Slice ZEROS = Slice.utf8("00");

  private final byte[] array;
  private final int end;
  private int at;

  public JsonScanner(Slice json) {
    array = json.array();
    at = json.offset();
    end = json.end();
  }

  /** Passes over these bytes if they come next. */
  public boolean take(Slice literal) {
    int next = at + literal.length();
    if (next > end
        || !Arrays.equals(array, at, next, literal.array(), literal.offset(), literal.end())) {
      return false;
    }
    at = next;
    return true;
  }

  public boolean take(char next) {
    if (at < end && array[at] == next) {
      at++;
      return true;
    }
    return false;
  }

  public void expect(Slice literal) {
    require(take(literal));
  }

  public void expect(char next) {
    require(take(next));
  }

  public long number() {
    return Decimal.parse(any());
  }

  public boolean bool() {
    if (take(JsonText.TRUE)) {
      return true;
    }
    expect(JsonText.FALSE);
    return false;
  }

  public Slice string() {
    expect('"');
    Slice plain = plainStretch();
    if (take('"')) {
      return plain;
    }
    ByteWriter text = new ByteWriter(plain.length() + 64);
    text.write(plain);
    do {
      expect('\\');
      text.writeByte(unescape());
      text.write(plainStretch());
    } while (!take('"'));
    return text.slice();
  }

  /** Passes over one value of any kind, and returns it as it is written. */
  public Slice any() {
    int start = at;
    int depth = 0;
    while (at < end && (depth > 0 || !isDelimiter(array[at]))) {
      if (array[at] == '"') {
        string();
      } else {
        byte next = array[at++];
        depth += next == '{' || next == '[' ? 1 : next == '}' || next == ']' ? -1 : 0;
      }
    }
    require(at > start && at < end);
    return new Slice(array, start, at - start);
  }

  private static boolean isDelimiter(byte next) {
    return next == ',' || next == '}' || next == ']';
  }

  public static void require(boolean holds) {
    if (!holds) {
      throw new DamagedDataException("a record is not JSON of its table's format and shape");
    }
  }

  private Slice plainStretch() {
    int start = at;
    at = JsonText.nextSpecial(array, at, end);
    return new Slice(array, start, at - start);
  }

  private int unescape() {
    require(at < end);
    byte code = array[at++];
    return switch (code) {
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'u' -> {
        require(take(ZEROS) && at + 2 <= end);
        int high = Character.digit(array[at++], 2);
        int low = Character.digit(array[at++], 16);
        require(high >= 0 && low >= 0);
        yield (high << 4) | low;
      }
      default -> {
        require(code == '"' || code == '\\');
        yield code;
      }
    };
  }
}
