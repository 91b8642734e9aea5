package dev.tidemark.source.postgres.catalog;

import dev.tidemark.model.table.Column;
import dev.tidemark.model.table.Column.Kind;
import dev.tidemark.model.table.Column.Order;
import dev.tidemark.source.postgres.connection.Names;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A column as {@code describe} in describe.sql gives it.
 *
 * @param type the type under any domains, which is what decides a value's text and encoding
 * @param base the same without its modifier
 * @param labels null unless the base is an enum
 * @param bytewise whether its collation, if it has one, orders by bytes
 * @param generated {@code s} for stored, {@code v} for virtual, else empty
 * @param inputs the columns that it is generated from; null if a message does not say
 * @param delimiter what separates its items, if it is an array and that is no comma
 * @param filled whether rows older than the column read as its default
 * @param number its {@code attnum}; zero if a message does not say
 * @param ungranted whether Tidemark's role may not select it
 * @param recent whether the announced command has added it, or may have dropped its expression
 * @param parts the built-in types that its values are made of, if it is made of others
 * @param fields the names of the fields in its values, if it holds rows at any depth
 * @param unsettled whether another transaction, which is open, is changing how its values read
 * @param written whether the announced transaction has changed it, and so holds a lock on the table
 * @param initial if it is recent and filled, the text of its value in older rows; null if that is
 *     not known
 */
public record Attribute(
    String name,
    String type,
    long typeId,
    int modifier,
    String base,
    boolean domain,
    @Nullable List<String> labels,
    boolean nullable,
    boolean bytewise,
    String generated,
    @Nullable List<String> inputs,
    @Nullable Character delimiter,
    boolean filled,
    int number,
    boolean ungranted,
    boolean recent,
    @Nullable List<String> parts,
    @Nullable List<String> fields,
    boolean unsettled,
    boolean written,
    @Nullable String initial) {

  /** The encodings whose bytes sort as they do once converted to UTF-8. */
  private static final Set<String> CODE_POINT_ENCODINGS = Set.of("UTF8", "LATIN1", "SQL_ASCII");

  Column column(String encoding) {
    return new Column(
        number,
        name,
        type,
        kind(),
        order(encoding),
        nullable,
        labels == null ? List.of() : labels,
        delimiter);
  }

  /** With nothing of the command that it was described for. */
  public Attribute restated(boolean lacksGrant, boolean withLabels) {
    return new Attribute(
        name,
        type,
        typeId,
        modifier,
        base,
        domain,
        withLabels ? labels : null,
        nullable,
        bytewise,
        generated,
        inputs,
        delimiter,
        filled,
        number,
        lacksGrant,
        false,
        parts,
        fields,
        unsettled,
        false,
        null);
  }

  /** As if the trigger had not told its value in older rows. */
  public Attribute withoutInitial() {
    return new Attribute(
        name, type, typeId, modifier, base, domain, labels, nullable, bytewise, generated, inputs,
        delimiter, filled, number, ungranted, recent, parts, fields, unsettled, written, null);
  }

  /** For a recent one: whether older rows have a value in it that the trigger has not told. */
  public boolean hasUnknownValue() {
    return filled && initial == null;
  }

  /** The expression whose order in SQL is the column's {@link Order}. */
  public String ordered() {
    // An enum's operators do not accept a domain over it. CASE gives the base type, where a cast
    // would need a right to that type's schema, and the planner sees through it.
    String value =
        domain ? "(CASE WHEN true THEN " + Names.quote(name) + " END)" : Names.quote(name);
    return bytewise ? value : value + " COLLATE \"C\"";
  }

  /** Whether it is, or holds at any depth, a built-in type whose name matches. */
  boolean holds(String pattern) {
    return Stream.concat(Stream.of(base), parts == null ? Stream.empty() : parts.stream())
        .anyMatch(part -> part.replace("[]", "").matches(pattern));
  }

  private Kind kind() {
    return switch (base) {
      case "smallint", "integer", "bigint" -> Kind.INTEGER;
      case "boolean" -> Kind.BOOLEAN;
      default -> Kind.TEXT;
    };
  }

  /** {@code character(n)} has none: it prints its padding, but compares without it. */
  private Order order(String encoding) {
    return switch (base) {
      case "smallint", "integer", "bigint", "oid", "numeric", "real", "double precision" ->
          Order.NUMBER;
      case "date", "timestamp without time zone", "timestamp with time zone" -> Order.CALENDAR;
      case "boolean", "uuid", "bytea", "time without time zone", "macaddr", "macaddr8" ->
          Order.BYTES;
      case "text", "character varying" ->
          CODE_POINT_ENCODINGS.contains(encoding) ? Order.BYTES : Order.NONE;
      default -> labels == null ? Order.NONE : Order.LABELS;
    };
  }
}
