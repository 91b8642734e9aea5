package dev.tidemark.checker.evidence;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * Names a row by a sum over its columns. NULL adds nothing and order does not matter, as in the
 * output, where a missing column means NULL. Integers are their digits; booleans are t and f.
 */
public final class RowIdentity {
  /** Stands for the image that an insert or a delete lacks. No row has it. */
  public static final long NONE = 0;

  private static final Hasher64 KOMI = Hashing.komihash5_0();

  private RowIdentity() {}

  public static long column(String name) {
    return KOMI.hashCharsToLong(name);
  }

  public static long cell(long column, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return cell(column, bytes, 0, bytes.length);
  }

  public static long cell(long column, byte[] utf8, int offset, int length) {
    return mix(column, value(utf8, offset, length));
  }

  public static long value(String text) {
    return bytes(text.getBytes(UTF_8));
  }

  public static long value(byte[] utf8, int offset, int length) {
    return KOMI.hashBytesToLong(utf8, offset, length);
  }

  public static long row(long sumOfCells) {
    long identity = mix(1, sumOfCells);
    return identity == NONE ? 1 : identity;
  }

  public static long bytes(byte @Nullable [] bytes) {
    return bytes == null ? 0 : KOMI.hashBytesToLong(bytes);
  }

  public static long mix(long first, long second) {
    return KOMI.hashLongLongToLong(first, second);
  }

  /** Names a transaction. PostgreSQL's log has only the low 32 bits of an id. */
  public static long commit(long txid, long commitMicros) {
    return mix(txid & 0xFFFFFFFFL, commitMicros);
  }
}
