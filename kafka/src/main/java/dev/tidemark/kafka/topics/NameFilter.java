package dev.tidemark.kafka.topics;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * A Bloom filter of the names of tables and topics, in 128 KiB. It errs about one name in 50,000
 * when it holds 36,000, and one in 150 when it holds 100,000. Its bits and hashes are part of the
 * catalog's stored format.
 */
final class NameFilter {
  private static final int BITS = 1 << 20;
  private static final int HASHES = 7;

  private final BitSet bits;

  NameFilter(byte[] saved) {
    bits = BitSet.valueOf(saved);
  }

  void add(String name) {
    positions(name).forEach(bits::set);
  }

  boolean mayHold(String name) {
    return !isEmpty() && positions(name).allMatch(bits::get);
  }

  boolean isEmpty() {
    return bits.isEmpty();
  }

  byte[] save() {
    return bits.toByteArray();
  }

  private static IntStream positions(String name) {
    byte[] bytes = name.getBytes(UTF_8);
    return IntStream.range(0, HASHES)
        .map(seed -> Hashing.xxh3_64(seed).hashBytesToInt(bytes) & (BITS - 1));
  }
}
