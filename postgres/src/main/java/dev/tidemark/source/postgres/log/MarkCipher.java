package dev.tidemark.source.postgres.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts marks, which also proves who wrote them. The bounds of a chunk are values of its rows,
 * and PostgreSQL gives every logical message to every reader of the log. For one thread.
 *
 * <pre>
 * envelope of version 2: nonce: 12 bytes | the mark under AES-256-GCM | tag: 16 bytes
 * key = HMAC-SHA-256(the pipeline's key, "marks")
 * </pre>
 */
public final class MarkCipher {
  private static final int VERSION = 2;

  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;

  /** What encryption adds to a mark. */
  public static final int EXTRA_BYTES = 1 + NONCE_BYTES + TAG_BYTES + Integer.BYTES;

  private final SecureRandom random = new SecureRandom();
  private final SecretKeySpec key;
  private final Cipher cipher;

  public MarkCipher(byte[] secret) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret, mac.getAlgorithm()));
      key = new SecretKeySpec(mac.doFinal("marks".getBytes(UTF_8)), "AES");
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JDK has HMAC-SHA-256 and AES-GCM", e);
    }
  }

  public byte[] encrypt(byte[] mark) {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    try {
      return Envelope.seal(
          VERSION, Slice.of(nonce), run(Cipher.ENCRYPT_MODE, nonce, Slice.of(mark)));
    } catch (AEADBadTagException e) {
      throw new AssertionError("only decryption tests a tag", e);
    }
  }

  /** Empty unless it was encrypted with this key. */
  public Optional<Slice> decrypt(Slice logged) {
    if (logged.length() < EXTRA_BYTES
        || !Envelope.isIntact(logged)
        || Envelope.version(logged) != VERSION) {
      return Optional.empty();
    }
    ByteReader body = new ByteReader(Envelope.open("a mark", VERSION, logged));
    try {
      return Optional.of(run(Cipher.DECRYPT_MODE, body.read(NONCE_BYTES).toArray(), body.rest()));
    } catch (AEADBadTagException otherKey) {
      return Optional.empty();
    }
  }

  private Slice run(int mode, byte[] nonce, Slice input) throws AEADBadTagException {
    try {
      cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
      return Slice.of(cipher.doFinal(input.array(), input.offset(), input.length()));
    } catch (AEADBadTagException e) {
      throw e;
    } catch (GeneralSecurityException e) {
      throw new AssertionError("the key and the nonce have lengths that AES-GCM takes", e);
    }
  }
}
