package dev.tidemark.load;

import static dev.tidemark.load.Field.optional;
import static dev.tidemark.load.Field.required;

import dev.tidemark.bytes.Slice;
import dev.tidemark.store.protocol.RowGenerator;
import java.util.List;
import java.util.stream.Stream;

/** The columns of a table and what they hold. Each shape begins with {@code id}. */
@SuppressWarnings("ImmutableEnumChecker") // The lists are unmodifiable.
public enum RowShape {
  /** Ten columns and about 200 bytes. */
  ORDER(
      required("customer_id", Field.Type.BIGINT),
      optional("qty", Field.Type.INTEGER),
      optional("status", Field.Type.INTEGER),
      optional("ref", Field.Type.TEXT),
      optional("city", Field.Type.TEXT),
      optional("note", Field.Type.TEXT),
      optional("amount", Field.Type.MONEY),
      optional("created_at", Field.Type.TIMESTAMP),
      optional("updated_at", Field.Type.TIMESTAMP)),
  SCAN(
      required("status", Field.Type.INTEGER),
      required("code", Field.Type.TEXT),
      optional("city", Field.Type.TEXT),
      optional("scanned_on", Field.Type.DATE)),
  LEDGER(
      required("status", Field.Type.INTEGER),
      required("amount", Field.Type.MONEY),
      required("posted", Field.Type.BOOLEAN),
      required("booked_at", Field.Type.TIMESTAMP),
      optional("memo", Field.Type.TEXT)),
  /** Many NULLs, and text that needs escaping everywhere. */
  LEGACY(
      optional("status", Field.Type.INTEGER),
      optional("field_a", Field.Type.TEXT),
      optional("field_b", Field.Type.TEXT)),
  /** Names, addresses and sentences, of 130 to 500 bytes. */
  PROSE(
      required("status", Field.Type.INTEGER),
      required("name", Field.Type.TEXT),
      optional("mail", Field.Type.TEXT),
      required("address", Field.Type.TEXT),
      required("created_at", Field.Type.TIMESTAMP),
      required("remark", Field.Type.TEXT)),
  /** Two integers. */
  NARROW(required("status", Field.Type.INTEGER)),
  /** About 2,000 bytes. */
  WIDE(
      required("status", Field.Type.INTEGER),
      required("created_at", Field.Type.TIMESTAMP),
      required("document", Field.Type.TEXT)),
  /** Ten columns and about 200 bytes. The store computes the starting rows, and uses no disk. */
  GENERATED(
      required("depot_id", Field.Type.INTEGER),
      required("customer_id", Field.Type.INTEGER),
      required("tracking", Field.Type.TEXT),
      required("status", Field.Type.TEXT),
      required("amount", Field.Type.MONEY),
      required("insured", Field.Type.BOOLEAN),
      required("created_at", Field.Type.TIMESTAMP),
      required("address", Field.Type.TEXT),
      optional("note", Field.Type.TEXT));

  /** The place of {@code id}, the column that is indexed unless the table is a heap. */
  public static final int ID = 0;

  static final int STATUSES = 7;

  private static final Slice REFERENCE = Slice.utf8("REF-");
  private static final Slice CONTAINER = Slice.utf8("container ");
  private static final Slice GATE = Slice.utf8(" scanned at gate ");
  private static final Slice SEAL = Slice.utf8(" seal ");
  private static final Slice CLEARED = Slice.utf8(" cleared");
  private static final List<Slice> CITIES =
      slices(
          "Rotterdam",
          "Singapore",
          "Los Angeles",
          "Hamburg",
          "Shanghai",
          "Antwerp",
          "Busan",
          "Savannah");
  private static final List<Slice> AWKWARD =
      slices(
          "",
          " ",
          "N/A",
          "NULL",
          "\\N",
          "O'Hare",
          "\"as is\"",
          "a\tb",
          "a\r\nb",
          "C:\\in",
          "Göteborg",
          "釜山",
          "🚢");

  private final List<Field> fields;
  private final int statusColumn;

  RowShape(Field... others) {
    fields =
        Stream.concat(Stream.of(required("id", Field.Type.BIGINT)), Stream.of(others)).toList();
    statusColumn = fields.stream().map(Field::name).toList().indexOf("status");
  }

  public List<Field> fields() {
    return fields;
  }

  /** The place of {@code status}, a small integer that updates change. */
  public int statusColumn() {
    return statusColumn;
  }

  /** The row with this id whose other values follow from {@code content}. */
  Slice build(RowBuilder row, long id, long content) {
    if (this == GENERATED) {
      return new RowGenerator(content).row(id);
    }
    row.begin(content);
    row.number(id).end();
    if (this == ORDER) {
      row.number(row.below(1_000_000)).end();
      row.number(row.below(500)).end();
    }
    row.number(row.below(STATUSES)).end();
    switch (this) {
      case ORDER -> {
        row.text(REFERENCE).hex(16).end();
        row.oneOf(CITIES).end();
        row.text(CONTAINER).hex(32).text(GATE).number(row.below(97));
        row.text(SEAL).hex(20).text(CLEARED).end();
        row.money(row.below(10_000_000)).end();
        row.timestamp().end();
        row.timestamp().end();
      }
      case SCAN -> {
        row.hex(10).end();
        row.oneOf(CITIES).endOrNull(10);
        row.date().endOrNull(20);
      }
      case LEDGER -> {
        row.money(row.below(500_000)).end();
        row.symbol(row.below(2) == 0 ? 't' : 'f').end();
        row.timestamp().end();
        row.text(REFERENCE).hex(12).endOrNull(3);
      }
      case LEGACY -> {
        row.oneOf(AWKWARD).endOrNull(3);
        row.oneOf(AWKWARD).hex(row.below(24)).endOrNull(2);
      }
      case PROSE -> {
        Prose.person(row).end();
        Prose.mail(row).endOrNull(5);
        Prose.address(row).end();
        row.timestamp().end();
        Prose.sentences(row, 3 + row.below(1 + row.below(80))).end();
      }
      case NARROW, GENERATED -> {}
      case WIDE -> {
        row.timestamp().end();
        for (int line = 0; line < 32; line++) {
          row.text(CONTAINER).hex(32).text(GATE).number(row.below(97)).symbol(';');
        }
        row.end();
      }
    }
    return row.image();
  }

  private static List<Slice> slices(String... texts) {
    return Stream.of(texts).map(Slice::utf8).toList();
  }
}
