package dev.tidemark.load;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.ByteWriter;
import dev.tidemark.bytes.Slice;
import dev.tidemark.model.row.Image;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The load's statements in PostgreSQL's dialect. */
final class PostgresSql {
  /** Each table's name, and its columns' names with spaces between them. */
  static final String COLUMNS =
      """
      SELECT relname, array_to_string(ARRAY(
        SELECT attname FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
        ORDER BY attnum), ' ')
      FROM pg_class c WHERE relnamespace = to_regnamespace('public') AND relkind IN ('r', 'p')
      """;

  private PostgresSql() {}

  static String name(Table table) {
    return "public." + quoted(table);
  }

  static String rename(Table from, Table to) {
    return "ALTER TABLE " + name(from) + " RENAME TO " + quoted(to) + ";";
  }

  static String create(Table table) {
    String columns =
        table.shape().fields().stream()
            .map(field ->
                field.name() + " " + type(field.type()) + (field.nullable() ? "" : " NOT NULL"))
            .collect(Collectors.joining(", "));
    return "CREATE TABLE %1$s (%2$s); ALTER TABLE %1$s REPLICA IDENTITY FULL;"
        .formatted(name(table), columns);
  }

  /** Empty for a heap. */
  static String index(Table table) {
    if (table.layout() == Layout.KEYED) {
      return "ALTER TABLE " + name(table) + " ADD PRIMARY KEY (id)";
    }
    return table.layout().indexed() ? "CREATE INDEX ON " + name(table) + " (id)" : "";
  }

  /** The statement for this write and all like it. Its parameters are the {@link #arguments}. */
  static String template(Write write) {
    Table table = write.table();
    List<Field> fields = table.shape().fields();
    return switch (write) {
      case Write.Insert _ ->
          IntStream.rangeClosed(1, fields.size())
              .mapToObj(number -> "$" + number)
              .collect(Collectors.joining(",", "INSERT INTO " + name(table) + " VALUES (", ")"));
      case Write.Update update ->
          "UPDATE %s SET %s = $2 WHERE %s"
              .formatted(
                  name(table),
                  fields.get(update.setColumn()).name(),
                  oneRow(table, update.column()));
      case Write.Delete delete ->
          "DELETE FROM " + name(table) + " WHERE " + oneRow(table, delete.column());
    };
  }

  static void arguments(Write write, StringBuilder sql) {
    switch (write) {
      case Write.Insert insert -> {
        String separator = "";
        for (String value : Image.values(insert.image(), insert.table().shape().fields().size())) {
          sql.append(separator);
          if (value == null) {
            sql.append("NULL");
          } else {
            sql.append('\'').append(value.replace("'", "''")).append('\'');
          }
          separator = ",";
        }
      }
      case Write.Update update -> sql.append(update.value()).append(',').append(update.setValue());
      case Write.Delete delete -> sql.append(delete.value());
    }
  }

  /** Adds the row in the text format of {@code COPY}. */
  static void copyLine(Slice image, int columns, ByteWriter line) {
    ByteReader cells = new ByteReader(image);
    for (int column = 1; column <= columns; column++) {
      Slice cell = cells.hasMore() ? cells.readSized() : null;
      if (cell == null) {
        line.writeByte('\\');
        line.writeByte('N');
      } else {
        for (int index = cell.offset(); index < cell.end(); index++) {
          byte next = cell.array()[index];
          int escape = next < ' ' || next == '\\' ? "\\\t\n\r".indexOf(next) : -1;
          if (escape >= 0) {
            line.writeByte('\\');
          }
          line.writeByte(escape < 0 ? next : "\\tnr".charAt(escape));
        }
      }
      line.writeByte(column < columns ? '\t' : '\n');
    }
  }

  private static String quoted(Table table) {
    return '"' + table.name().replace("\"", "\"\"") + '"';
  }

  private static String oneRow(Table table, int column) {
    String match = table.shape().fields().get(column).name() + " = $1";
    return table.layout() == Layout.KEYED && column == RowShape.ID
        ? match
        : "ctid = (SELECT ctid FROM " + name(table) + " WHERE " + match + " LIMIT 1)";
  }

  private static String type(Field.Type type) {
    return switch (type) {
      case INTEGER, BIGINT, BOOLEAN, DATE, TEXT -> type.name();
      case MONEY -> "NUMERIC(12,2)";
      case TIMESTAMP -> "TIMESTAMPTZ";
    };
  }
}
