package dev.tidemark.model.chunk;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.blob.Blob;
import dev.tidemark.model.table.Column;
import java.math.BigDecimal;

/**
 * One column's value, in a form that sorts as the source does.
 *
 * @param band puts the infinities and NaN around the finite values, which are band zero
 */
record Value(int band, BigDecimal number, Slice bytes) implements Comparable<Value> {
  private static final Slice NO_BYTES = Slice.of(new byte[0]);

  /** Throws {@link UnorderedValueException} for text that has no place in the column's order. */
  static Value of(Column column, Slice text) {
    if (Blob.isReference(text)) {
      throw new BlobValueException(column);
    }
    try {
      return switch (column.order()) {
        case BYTES -> new Value(0, BigDecimal.ZERO, text);
        case NUMBER -> number(text.text());
        case CALENDAR -> calendar(text.text());
        case LABELS -> label(column, text.text());
        case NONE -> throw new UnorderedValueException(column);
      };
    } catch (NumberFormatException | IndexOutOfBoundsException e) {
      throw new UnorderedValueException(column);
    }
  }

  static Value of(long number) {
    return new Value(0, BigDecimal.valueOf(number), NO_BYTES);
  }

  private static Value number(String text) {
    return switch (text) {
      case "-Infinity" -> band(-1);
      case "Infinity" -> band(1);
      case "NaN" -> band(2);
      default -> new Value(0, new BigDecimal(text), NO_BYTES);
    };
  }

  /**
   * After the year, ISO text sorts by its bytes: a fraction has no trailing zeros, and the zone's
   * plus sign sorts below both the decimal point and the digits.
   */
  private static Value calendar(String text) {
    if (text.endsWith("infinity")) {
      return band(text.startsWith("-") ? -1 : 1);
    }
    boolean beforeChrist = text.endsWith(" BC");
    int dash = text.indexOf('-');
    long year = Long.parseLong(text, 0, dash, 10);
    String rest = text.substring(dash, text.length() - (beforeChrist ? " BC".length() : 0));
    return new Value(0, BigDecimal.valueOf(beforeChrist ? -year : year), Slice.utf8(rest));
  }

  private static Value label(Column column, String text) {
    int rank = column.labels().indexOf(text);
    if (rank < 0) {
      throw new UnorderedValueException(column);
    }
    return band(rank);
  }

  private static Value band(int band) {
    return new Value(band, BigDecimal.ZERO, NO_BYTES);
  }

  @Override
  public int compareTo(Value other) {
    int order = Integer.compare(band, other.band);
    order = order != 0 ? order : number.compareTo(other.number);
    return order != 0 ? order : bytes.compareTo(other.bytes);
  }
}
