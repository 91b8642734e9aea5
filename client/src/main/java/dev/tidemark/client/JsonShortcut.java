package dev.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the usual record of the json format several times as fast as a general parser. It expects
 * the very bytes that a node writes for a row of one schema. It gives up at any other, and never
 * judges a record: that is left to {@link Json}, with which it agrees on all that it does read.
 */
final class JsonShortcut {
  private static final byte[] SEQ = utf8("{\"seq\":");
  private static final byte[] POS = utf8(",\"pos\":");
  private static final byte[] READ = utf8(",\"op\":\"read\",\"count\":");
  private static final byte[] INSERT = utf8(",\"op\":\"insert\",\"count\":");
  private static final byte[] UPDATE = utf8(",\"op\":\"update\",\"count\":");
  private static final byte[] DELETE = utf8(",\"op\":\"delete\",\"count\":");
  private static final byte[] BEFORE = utf8(",\"before\":");
  private static final byte[] AFTER = utf8(",\"after\":");
  private static final byte[] TXID = utf8(",\"txid\":");
  private static final byte[] TS = utf8(",\"ts\":");
  private static final byte[] LAST = utf8(",\"last\":");
  private static final byte[] EXACT = utf8(",\"exact\":");
  private static final byte[] NULL = utf8("null");
  private static final byte[] TRUE = utf8("true");
  private static final byte[] FALSE = utf8("false");

  /** What stands for bytes that are no UTF-8. */
  private static final char REPLACEMENT = '\uFFFD';

  final Schema schema;
  private final RowMap.Names names;

  /** What comes before each cell, from the brace or comma to the colon. */
  private final byte[][] labels;

  JsonShortcut(Schema schema) {
    this.schema = schema;
    List<String> columns = schema.columns().stream().map(Schema.Column::name).distinct().toList();
    names = new RowMap.Names(columns);
    labels = new byte[columns.size()][];
    for (int at = 0; at < labels.length; at++) {
      labels[at] = utf8((at == 0 ? "{" : ",") + Json.quote(columns.get(at)) + ":");
    }
  }

  /** Null unless it is a usual record, and fits its headers. */
  LaneRecord.@Nullable Row read(LaneRecord record) {
    return new Scan(record.value()).record(record);
  }

  private static byte[] utf8(String text) {
    return text.getBytes(UTF_8);
  }

  /** One pass over a record. Once it has met something unusual, its results mean nothing. */
  private final class Scan {
    private final byte[] in;
    private int at;
    private boolean usual = true;

    Scan(byte[] in) {
      this.in = in;
    }

    LaneRecord.@Nullable Row record(LaneRecord record) {
      expect(SEQ);
      long seq = number();
      expect(POS);
      long pos = number();
      Change.Op op = op();
      long count = number();
      expect(BEFORE);
      Map<String, Object> before = row();
      expect(AFTER);
      Map<String, Object> after = row();
      long txid = take(TXID) ? number() : 0;
      long micros = take(TS) ? number() : 0;
      expect(LAST);
      flag();
      expect(EXACT);
      boolean exact = flag();
      boolean fits = seq == record.seq() && seq == record.lastSeq() && pos == record.pos();
      if (!usual || !fits || !take('}')) {
        return null;
      }
      int lane = record.lane().lane();
      return new LaneRecord.Row(
          new Change(
              schema, lane, seq, pos, op, count, before, after, txid, micros, Change.Origin.SOURCE),
          exact);
    }

    private Change.Op op() {
      if (take(READ)) {
        return Change.Op.READ;
      } else if (take(INSERT)) {
        return Change.Op.INSERT;
      } else if (take(UPDATE)) {
        return Change.Op.UPDATE;
      }
      expect(DELETE);
      return Change.Op.DELETE;
    }

    private @Nullable Map<String, Object> row() {
      if (take(NULL)) {
        return null;
      }
      @Nullable Object[] cells = new Object[labels.length];
      for (int column = 0; column < labels.length && usual; column++) {
        expect(labels[column]);
        cells[column] = cell();
      }
      usual &= labels.length > 0 && take('}');
      return new RowMap(names, cells);
    }

    private @Nullable Object cell() {
      return switch (peek()) {
        case '"' -> text();
        case 't', 'f' -> flag();
        case 'n' -> {
          expect(NULL);
          yield null;
        }
        default -> number();
      };
    }

    private boolean flag() {
      if (take(TRUE)) {
        return true;
      }
      expect(FALSE);
      return false;
    }

    /** It is summed below zero, where a long reaches further. */
    private long number() {
      boolean negative = take('-');
      int start = at;
      long sum = 0;
      for (int digit = peek() - '0'; digit >= 0 && digit <= 9; digit = peek() - '0') {
        usual &= sum >= Long.MIN_VALUE / 10;
        sum = sum * 10 - digit;
        usual &= sum <= 0;
        at++;
      }
      usual &= at == start + 1 || (at > start && in[start] != '0');
      usual &= negative || sum != Long.MIN_VALUE;
      return negative ? sum : -sum;
    }

    private String text() {
      int start = at + 1;
      int end = start;
      boolean plain = true;
      for (; end < in.length && in[end] != '"'; end++) {
        if (in[end] == '\\') {
          plain = false;
          end++;
        } else if (in[end] >= 0 && in[end] < ' ') {
          plain = false;
        }
      }
      if (end >= in.length) {
        usual = false;
        return "";
      }
      at = end + 1;
      String text = plain ? new String(in, start, end - start, UTF_8) : null;
      if (text == null || text.indexOf(REPLACEMENT) >= 0) {
        text = Json.string(in, start - 1, at);
      }
      usual &= text != null;
      return text == null ? "" : text;
    }

    private int peek() {
      return at < in.length ? in[at] : -1;
    }

    private boolean take(char next) {
      boolean found = peek() == next;
      at += found ? 1 : 0;
      return found;
    }

    private boolean take(byte[] next) {
      int end = at + next.length;
      boolean found = end <= in.length && Arrays.equals(in, at, end, next, 0, next.length);
      at = found ? end : at;
      return found;
    }

    private void expect(byte[] next) {
      usual &= take(next);
    }
  }
}
