package dev.tidemark.source.postgres.log;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.Slice;
import dev.tidemark.source.MarkKey;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells this pipeline's marks from all others. The signature of a message does not, as some roles
 * can read the secret that makes it.
 *
 * <p>The slot's backlog may hold marks of a release that had no key. Some shards may have obeyed
 * them already, so they count, but only up to where the log ended when this release first read it.
 */
final class MarkReader {
  private static final Logger LOG = LoggerFactory.getLogger(MarkReader.class);

  /** The first byte of a mark that was logged in clear. */
  private static final int CLEAR_VERSION = 1;

  private final MarkCipher cipher;
  private final MarkCipher keyless;
  private final long keylessUntilPos;
  private boolean warned;

  MarkReader(MarkKey key, Secrets secrets, long keylessUntilPos) {
    cipher = new MarkCipher(key.bytes());
    keyless = new MarkCipher(secrets.present());
    this.keylessUntilPos = keylessUntilPos;
  }

  /** Of the message that ends at this position. */
  Optional<Slice> read(Slice logged, long pos) {
    Optional<Slice> mark = cipher.decrypt(logged);
    if (mark.isEmpty() && pos <= keylessUntilPos) {
      boolean clear = logged.length() > 0 && new ByteReader(logged).readByte() == CLEAR_VERSION;
      mark = clear ? Optional.of(logged) : keyless.decrypt(logged);
    }
    if (mark.isEmpty() && !warned) {
      warned = true;
      LOG.warn("Ignoring marks that are forged, or were written for a catalog that is gone");
    }
    return mark;
  }
}
