package dev.tidemark.source;

import java.security.SecureRandom;
import java.util.HexFormat;

/**
 * What a pipeline's marks are encrypted with. It is kept in the catalog and never in the source, so
 * no right in the source is enough to write a mark that the relay obeys.
 */
public record MarkKey(String hex) {
  /** For a source that is opened with no catalog. No pipeline's relay obeys its marks. */
  public static final MarkKey OF_THIS_PROCESS = random();

  private static final int BYTES = 32;

  public static MarkKey random() {
    byte[] bytes = new byte[BYTES];
    new SecureRandom().nextBytes(bytes);
    return new MarkKey(HexFormat.of().formatHex(bytes));
  }

  public byte[] bytes() {
    return HexFormat.of().parseHex(hex);
  }

  @Override
  public String toString() {
    return "MarkKey";
  }
}
