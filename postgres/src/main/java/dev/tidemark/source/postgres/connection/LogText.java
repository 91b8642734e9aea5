package dev.tidemark.source.postgres.connection;

import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.bytes.Utf8;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Who turns the log's text into UTF-8. PostgreSQL ends the stream at a value that it cannot
 * convert, and again at every restart, which would stop all tables. So where that can happen, the
 * log is read as it is stored and converted here, and such a value fails only its table.
 */
public sealed interface LogText {
  /** Null if it has no equivalent. The result may share the argument's bytes. */
  @Nullable Slice toUtf8(Slice stored);

  default String name(Slice stored) {
    Slice converted = toUtf8(stored);
    return (converted == null ? stored : converted).text();
  }

  /** The server does. */
  record Converted() implements LogText {
    @Override
    public Slice toUtf8(Slice stored) {
      return stored;
    }
  }

  /** {@code SQL_ASCII} stores any bytes. A read accepts those that are UTF-8 already. */
  record Unchecked() implements LogText {
    @Override
    public @Nullable Slice toUtf8(Slice stored) {
      return Utf8.isValid(stored) ? stored : null;
    }
  }

  /** One byte to a character, by the server's own table, in which an unused byte is empty. */
  record Mapped(List<Slice> characters) implements LogText {
    @Override
    public @Nullable Slice toUtf8(Slice stored) {
      ByteWriter converted = new ByteWriter(stored.length());
      for (int index = 0; index < stored.length(); index++) {
        Slice character = characters.get(stored.array()[stored.offset() + index] & 0xFF);
        if (character.length() == 0) {
          return null;
        }
        converted.write(character);
      }
      return converted.slice();
    }
  }

  static LogText of(Database database) {
    String encoding = database.text("SELECT getdatabaseencoding()");
    if (encoding.equals("SQL_ASCII")) {
      return new Unchecked();
    }
    if (isMultibyte(database)) {
      return new Converted();
    }
    database.execute(
        """
        DO $$ DECLARE characters text := ''; BEGIN
          FOR code IN 1..255 LOOP
            characters := characters || ',';
            BEGIN
              characters := characters || encode(
                convert(set_byte('-', 0, code), getdatabaseencoding(), 'UTF8'), 'hex');
            EXCEPTION WHEN data_exception THEN NULL;
            END;
          END LOOP;
          PERFORM set_config('tidemark.characters', characters, false);
        END $$
        """);
    return new Mapped(
        Arrays.stream(database.text("SHOW tidemark.characters").split(",", -1))
            .map(hex -> Slice.of(HexFormat.of().parseHex(hex)))
            .toList());
  }

  static boolean isMultibyte(Database database) {
    return database.test(
        "SELECT pg_encoding_max_length(pg_char_to_encoding(getdatabaseencoding())) > 1");
  }
}
