package dev.tidemark.checker.evidence;

import java.util.HexFormat;

/** The digest of the progress topic: two sums over the rows, of the halves of a 128-bit hash. */
public record Digest(long high, long low) {
  public static final Digest ZERO = new Digest(0, 0);

  public static Digest parse(String hex) {
    return new Digest(
        HexFormat.fromHexDigitsToLong(hex, 0, 16), HexFormat.fromHexDigitsToLong(hex, 16, 32));
  }

  public Digest plus(Digest other, long times) {
    return new Digest(high + times * other.high, low + times * other.low);
  }
}
