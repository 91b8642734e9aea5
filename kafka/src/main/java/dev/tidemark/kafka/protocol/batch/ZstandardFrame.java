package dev.tidemark.kafka.protocol.batch;

import java.nio.ByteBuffer;

/**
 * Adds the size of its content to a Zstandard frame that was written as a stream (RFC 8878, section
 * 3.1.1.1). Without it librdkafka guesses the size, and may give up on any batch of over 33 MB.
 *
 * <pre>
 * as written = 4 spare bytes | magic: 4 bytes | descriptor | window | blocks
 * afterwards = magic: 4 bytes | descriptor | window | size: 4 bytes, lowest first | blocks
 * </pre>
 */
final class ZstandardFrame {
  static final int SPARE_BYTES = Integer.BYTES;

  private static final int DESCRIPTOR_AT = 4;
  private static final int HEADER_BYTES = 6;
  private static final int HAS_SIZE_OF_FOUR_BYTES = 0x80;

  private ZstandardFrame() {}

  /** The spare bytes begin at {@code start}. */
  static void stateSize(ByteBuffer bytes, int start, int contentBytes) {
    byte[] header = new byte[HEADER_BYTES];
    bytes.get(start + SPARE_BYTES, header);
    if (header[DESCRIPTOR_AT] != 0) {
      throw new IllegalStateException("a streamed frame has an unknown header");
    }
    header[DESCRIPTOR_AT] = (byte) HAS_SIZE_OF_FOUR_BYTES;
    bytes.put(start, header).putInt(start + HEADER_BYTES, Integer.reverseBytes(contentBytes));
  }
}
