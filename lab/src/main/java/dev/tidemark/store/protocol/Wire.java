package dev.tidemark.store.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.DamagedDataException;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Frames on a connection. One thread may send while another receives.
 *
 * <pre>
 * length: 4 bytes | envelope(kind: 1 byte | body)
 * </pre>
 */
public final class Wire {
  public static final int VERSION = 1;
  public static final int MAX_FRAME_BYTES = 80 << 20;

  /** The limit until the other side has logged in. */
  public static final int MAX_LOGIN_BYTES = 4 << 10;

  /** A longer frame gets memory only as its bytes arrive. */
  private static final int TRUSTED_BYTES = 2 << 20;

  private static final int BUFFER_BYTES = 16 << 10;

  /** What a frame holds. */
  public enum Kind {
    /** A {@link Request} or a {@link Reply}. */
    JSON,
    /** A {@link Reply.Failure}. */
    FAILURE,
    /** A {@link Transaction} to commit, or the {@link Commit} that answers it. */
    COMMIT,
    /** A {@link Transaction} to run and leave open. */
    BEGIN,
    /** Log bytes, or one of a run of frames with rows, which a JSON frame ends. */
    DATA,
    /** As {@code COMMIT}, from a client that does not wait for the answer. */
    SUBMIT
  }

  /** A frame that passed its checksum. */
  public record Frame(Kind kind, Slice body) {}

  private final DataInputStream in;
  private final DataOutputStream out;

  public Wire(InputStream in, OutputStream out) {
    this.in = new DataInputStream(new BufferedInputStream(in, BUFFER_BYTES));
    this.out = new DataOutputStream(new BufferedOutputStream(out, BUFFER_BYTES));
  }

  /** Shows knowledge of the secret without sending it. */
  public static String proof(String secret, String challenge) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(("store:" + secret).getBytes(UTF_8), "HmacSHA256"));
      return HexFormat.of().formatHex(mac.doFinal(challenge.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Buffers a frame until {@link #flush}. */
  public void write(Kind kind, Slice body) throws IOException {
    byte[] sealed = Envelope.seal(VERSION, Slice.of(new byte[] {(byte) Fields.code(kind)}), body);
    if (sealed.length > MAX_FRAME_BYTES) {
      throw StoreException.invalid("a message is over " + MAX_FRAME_BYTES + " bytes; split it");
    }
    out.writeInt(sealed.length);
    out.write(sealed);
  }

  public void flush() throws IOException {
    out.flush();
  }

  public Frame read(int limitBytes) throws IOException {
    int length = in.readInt();
    if (length < 0 || length > limitBytes) {
      throw new DamagedDataException("a frame's length is out of range");
    }
    byte[] sealed = new byte[Math.min(length, TRUSTED_BYTES)];
    int filled = in.readNBytes(sealed, 0, sealed.length);
    while (filled == sealed.length && filled < length) {
      sealed = Arrays.copyOf(sealed, Math.min(length, 2 * filled));
      filled += in.readNBytes(sealed, filled, sealed.length - filled);
    }
    if (filled < length) {
      throw new EOFException();
    }
    ByteReader body = new ByteReader(Envelope.open("a store frame", VERSION, Slice.of(sealed)));
    return new Frame(Fields.constant(body, Kind.values()), body.rest());
  }
}
