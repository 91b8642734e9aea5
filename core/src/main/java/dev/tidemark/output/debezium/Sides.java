package dev.tidemark.output.debezium;

import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Slice;
import dev.tidemark.output.json.JsonScanner;
import dev.tidemark.output.json.JsonText;
import java.util.Optional;

/** Which rows an envelope has, whatever its columns. */
public record Sides(boolean before, boolean after) {
  /** Empty for a truncate event, and for a value that is no envelope. */
  public static Optional<Sides> of(Slice value) {
    try {
      JsonScanner in = EnvelopeFields.payload(value);
      in.expect(EnvelopeFields.BEFORE);
      boolean before = !in.any().equals(JsonText.NULL);
      in.expect(EnvelopeFields.AFTER);
      boolean after = !in.take(JsonText.NULL);
      return before || after ? Optional.of(new Sides(before, after)) : Optional.empty();
    } catch (DamagedDataException e) {
      return Optional.empty();
    }
  }

  public int rowsAdded() {
    return (after ? 1 : 0) - (before ? 1 : 0);
  }
}
