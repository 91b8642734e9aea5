package dev.tidemark.mirror;

import java.util.Collection;
import java.util.stream.Collectors;

/** Keeps names and values from being read as SQL. */
final class Sql {
  private Sql() {}

  static String quote(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  static String quoteAll(Collection<String> names) {
    return names.stream().map(Sql::quote).collect(Collectors.joining(", "));
  }

  static String literal(String value) {
    return "E'" + value.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  /** A value as its type prints it. A cast to text differs from that for several types. */
  static String textOf(String expression) {
    return "CASE WHEN %1$s IS NOT NULL THEN format('%%s', %1$s) END".formatted(expression);
  }
}
