package dev.tidemark.bytes;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4BlockInputStream;
import net.jpountz.lz4.LZ4BlockOutputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * The frame around everything that Tidemark stores for itself.
 *
 * <pre>
 * version: 1 byte | body | CRC-32C of version and body: 4 bytes
 * </pre>
 */
public final class Envelope {
  /** Unknown fields are ignored so that nodes can be upgraded one at a time. */
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .build();

  private Envelope() {}

  public static byte[] seal(int version, Slice... body) {
    PackedBytes parts = new PackedBytes();
    for (Slice part : body) {
      parts.append(PackedBytes.of(part));
    }
    PackedBytes sealed = seal(version, parts);
    ByteWriter out = new ByteWriter(sealed.length());
    sealed.forEach(out::write);
    return out.array();
  }

  /** For a body that is too large to copy. */
  public static PackedBytes seal(int version, PackedBytes body) {
    PackedBytes sealed = PackedBytes.of(Slice.of(new byte[] {(byte) version}));
    sealed.append(body);
    ByteWriter end = new ByteWriter(Integer.BYTES);
    end.writeInt(checksum(sealed));
    sealed.append(PackedBytes.of(end.slice()));
    return sealed;
  }

  /**
   * Returns the body, if it is of this version or an earlier one. {@code what} names the format in
   * errors.
   */
  public static Slice open(String what, int version, Slice sealed) {
    return open(what, version, PackedBytes.of(sealed)).whole();
  }

  public static PackedBytes open(String what, int version, PackedBytes sealed) {
    if (!isIntact(sealed)) {
      throw new DamagedDataException(what + " fails its checksum");
    }
    int found = version(sealed.range(0, 1).whole());
    if (found < 1 || found > version) {
      throw new IllegalStateException(
          "%s has format version %d and this release reads %d; upgrade Tidemark on this node"
              .formatted(what, found, version));
    }
    return sealed.range(1, sealed.length() - 1L - Integer.BYTES);
  }

  /** Whether these bytes are an envelope, of whatever version. */
  public static boolean isIntact(Slice sealed) {
    return isIntact(PackedBytes.of(sealed));
  }

  public static boolean isIntact(PackedBytes sealed) {
    if (sealed.length() <= Integer.BYTES) {
      return false;
    }
    int end = sealed.length() - Integer.BYTES;
    return checksum(sealed.range(0, end))
        == new ByteReader(sealed.range(end, Integer.BYTES).whole()).readInt();
  }

  public static byte[] sealJson(int version, Object value) {
    return seal(version, Slice.of(JSON.writeValueAsBytes(value)));
  }

  public static <T> T openJson(String what, int version, Slice sealed, Class<T> type) {
    Slice body = open(what, version, sealed);
    try {
      return JSON.readValue(body.array(), body.offset(), body.length(), type);
    } catch (JacksonException e) {
      throw new DamagedDataException(what + " cannot be parsed", e);
    }
  }

  /** For JSON that may be too large to hold, as it is compressed while it is written. */
  public static byte[] sealCompressedJson(int version, Object value) {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    JSON.writeValue(new LZ4BlockOutputStream(compressed), value);
    return seal(version, Slice.of(compressed.toByteArray()));
  }

  public static <T> T openCompressedJson(String what, int version, Slice sealed, Class<T> type) {
    Slice body = open(what, version, sealed);
    try {
      return JSON.readValue(
          LZ4BlockInputStream.newBuilder()
              .build(new ByteArrayInputStream(body.array(), body.offset(), body.length())),
          type);
    } catch (JacksonException e) {
      throw new DamagedDataException(what + " cannot be parsed", e);
    }
  }

  /** The version that these bytes claim, whether or not they are intact. */
  public static int version(Slice sealed) {
    return new ByteReader(sealed).readByte();
  }

  private static int checksum(PackedBytes content) {
    CRC32C crc = new CRC32C();
    content.forEach(part -> crc.update(part.array(), part.offset(), part.length()));
    return (int) crc.getValue();
  }
}
