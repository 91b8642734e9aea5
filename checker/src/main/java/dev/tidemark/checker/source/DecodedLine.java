package dev.tidemark.checker.source;

import dev.tidemark.checker.evidence.RowIdentity;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Parses one line from PostgreSQL's {@code test_decoding} plugin.
 *
 * <pre>
 * table public.t: UPDATE: old-key: a[integer]:1 b[text]:'x' new-tuple: a[integer]:2 b[text]:null
 * table public.t, public."U": TRUNCATE: (no-flags)
 * COMMIT 731 (at 2027-01-05 14:00:00.123456+00)
 * </pre>
 */
final class DecodedLine {
  private static final String UNCHANGED = "unchanged-toast-datum";

  private final String line;
  private int at;

  private DecodedLine(String line) {
    this.line = line;
  }

  /** Returns whether the line was a commit, whose position is {@code pos}. */
  static boolean deliver(String text, long pos, Scope scope, SourceLog.Sink sink) {
    DecodedLine line = new DecodedLine(text);
    if (line.skip("table ")) {
      line.change(scope, sink);
    } else if (line.skip("message: transactional: 1 prefix: " + Migration.PREFIX + ",")) {
      line.until(" content:");
      Migration.deliver(text.substring(line.at), sink);
    } else if (line.skip("COMMIT ")) {
      long txid = Long.parseLong(line.until(" (at "));
      OffsetDateTime time = OffsetDateTime.parse(line.until(")").replace(' ', 'T'));
      sink.commit(pos, txid, ChronoUnit.MICROS.between(Instant.EPOCH, time.toInstant()));
      return true;
    }
    return false;
  }

  private void change(Scope scope, SourceLog.Sink sink) {
    List<Scope.Captured> tables = new ArrayList<>();
    do {
      String schema = identifier();
      skip(".");
      Scope.Captured table = scope.table(schema, identifier());
      if (table != null) {
        tables.add(table);
      }
    } while (skip(", "));
    for (Scope.Captured table : tables) {
      if (line.startsWith(": TRUNCATE:", at)) {
        sink.write(table.name(), RowIdentity.NONE, RowIdentity.NONE);
      } else if (skip(": INSERT:")) {
        sink.write(table.name(), RowIdentity.NONE, row(table, new LinkedHashMap<>()));
      } else if (skip(": DELETE:")) {
        sink.write(table.name(), row(table, new LinkedHashMap<>()), RowIdentity.NONE);
      } else if (skip(": UPDATE: old-key:")) {
        Map<String, @Nullable String> oldCells = new LinkedHashMap<>();
        long before = row(table, oldCells);
        skip(" new-tuple:");
        sink.write(table.name(), before, row(table, oldCells));
      } else {
        throw new IllegalStateException(table.name() + " logs no full row images");
      }
    }
  }

  /** {@code cells} remembers the old row's, for the values that an update left out. */
  private long row(Scope.Captured table, Map<String, @Nullable String> cells) {
    if (skip(" (no-tuple-data)")) {
      throw new IllegalStateException(table.name() + " logs no full row images");
    }
    Map<String, @Nullable String> values = new LinkedHashMap<>();
    while (!line.startsWith(" new-tuple:", at) && skip(" ")) {
      String column = identifier();
      until("]:");
      if (!skip(UNCHANGED)) {
        cells.put(column, value());
      }
      values.put(column, cells.get(column));
    }
    return table.row(values);
  }

  private @Nullable String value() {
    if (skip("'") || skip("B'")) {
      return quoted('\'');
    }
    String word = word(" ");
    return switch (word) {
      case "null" -> null;
      case "true" -> "t";
      case "false" -> "f";
      default -> word;
    };
  }

  private String identifier() {
    return skip("\"") ? quoted('"') : word(".:,[");
  }

  private String quoted(char quote) {
    StringBuilder text = new StringBuilder();
    while (true) {
      int end = line.indexOf(quote, at);
      text.append(line, at, end);
      at = end + 1;
      if (at == line.length() || line.charAt(at) != quote) {
        return text.toString();
      }
      text.append(line.charAt(at++));
    }
  }

  private String word(String enders) {
    int start = at;
    while (at < line.length() && enders.indexOf(line.charAt(at)) < 0) {
      at++;
    }
    return line.substring(start, at);
  }

  private String until(String end) {
    String text = line.substring(at, line.indexOf(end, at));
    at += text.length() + end.length();
    return text;
  }

  private boolean skip(String prefix) {
    boolean found = line.startsWith(prefix, at);
    at += found ? prefix.length() : 0;
    return found;
  }
}
