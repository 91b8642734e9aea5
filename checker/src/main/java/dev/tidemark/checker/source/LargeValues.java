package dev.tidemark.checker.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the output has for the values of a row, by the manual's rule for the largest rows. */
final class LargeValues {
  private static final long ROW_BYTES = 32 << 20;
  private static final long JSON_BYTES = 94 << 20;

  private LargeValues() {}

  static List<@Nullable String> shown(List<@Nullable String> values) {
    long characters = 0;
    for (String value : values) {
      characters += value == null ? 0 : value.length();
    }
    if (characters < ROW_BYTES / 4) {
      return values;
    }
    return IntStream.of(Integer.MAX_VALUE, 1 << 20, 8 << 10)
        .mapToObj(limit -> referring(values, limit))
        .filter(row -> size(row) <= ROW_BYTES && sizeInJson(row) <= JSON_BYTES)
        .findFirst()
        .orElseThrow();
  }

  private static long sizeInJson(List<@Nullable String> values) {
    return values.stream()
        .filter(Objects::nonNull)
        .mapToLong(value ->
            value.getBytes(UTF_8).length
                + value
                    .chars()
                    .mapToLong(one -> "\"\\\n\r\t".indexOf(one) >= 0 ? 1 : one < ' ' ? 5 : 0)
                    .sum())
        .sum();
  }

  /** As the row is encoded for a digest. */
  private static long size(List<@Nullable String> values) {
    long size = 0;
    long lastValueEnd = 0;
    for (String value : values) {
      size++;
      if (value != null) {
        int bytes = value.getBytes(UTF_8).length;
        for (int number = bytes + 1; number > 0x7f; number >>>= 7) {
          size++;
        }
        size += bytes;
        lastValueEnd = size;
      }
    }
    return lastValueEnd;
  }

  private static List<@Nullable String> referring(List<@Nullable String> values, int aboveBytes) {
    return values.stream()
        .<@Nullable String>map(value -> value == null ? null : shown(value, aboveBytes))
        .toList();
  }

  private static String shown(String value, int aboveBytes) {
    byte[] text = value.getBytes(UTF_8);
    try {
      return text.length <= aboveBytes
          ? value
          : "\0blob:%s:%d"
              .formatted(
                  HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(text)),
                  text.length);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
