package dev.tidemark.bytes;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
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
    List<Slice> parts = sealInParts(version, body);
    ByteWriter out = new ByteWriter(parts.stream().mapToInt(Slice::length).sum());
    parts.forEach(out::write);
    return out.array();
  }

  /** For a body that is too large to copy. */
  public static List<Slice> sealInParts(int version, Slice... body) {
    List<Slice> parts = new ArrayList<>(List.of(body));
    parts.addFirst(Slice.of(new byte[] {(byte) version}));
    ByteWriter end = new ByteWriter(Integer.BYTES);
    end.writeInt(checksum(parts));
    parts.add(end.slice());
    return parts;
  }

  /**
   * Returns the body, if it is of this version or an earlier one. {@code what} names the format in
   * errors.
   */
  public static Slice open(String what, int version, Slice sealed) {
    if (!isIntact(sealed)) {
      throw new DamagedDataException(what + " fails its checksum");
    }
    ByteReader body = new ByteReader(new ByteReader(sealed).read(sealed.length() - Integer.BYTES));
    int found = body.readByte();
    if (found < 1 || found > version) {
      throw new IllegalStateException(
          "%s has format version %d and this release reads %d; upgrade Tidemark on this node"
              .formatted(what, found, version));
    }
    return body.rest();
  }

  /** Whether these bytes are an envelope, of whatever version. */
  public static boolean isIntact(Slice sealed) {
    if (sealed.length() <= Integer.BYTES) {
      return false;
    }
    ByteReader in = new ByteReader(sealed);
    return checksum(List.of(in.read(sealed.length() - Integer.BYTES))) == in.readInt();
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

  private static int checksum(List<Slice> content) {
    CRC32C crc = new CRC32C();
    content.forEach(part -> crc.update(part.array(), part.offset(), part.length()));
    return (int) crc.getValue();
  }
}
