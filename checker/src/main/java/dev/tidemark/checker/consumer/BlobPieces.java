package dev.tidemark.checker.consumer;

import dev.tidemark.checker.evidence.Findings;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Each reference in the output must have pieces that add up to its hash and its length. */
final class BlobPieces {
  static final String PREFIX = "\0blob:";

  private final Findings findings;
  private final Set<String> references = new TreeSet<>();
  private final Map<String, Text> texts = new HashMap<>();
  private final Map<String, Integer> pieceHashes = new HashMap<>();

  /** A blob's first pieces. */
  private record Text(MessageDigest sha256, int pieces, long bytes) {}

  BlobPieces(Findings findings) {
    this.findings = findings;
  }

  synchronized void referTo(String reference) {
    if (reference.startsWith(PREFIX)) {
      references.add(reference);
    }
  }

  synchronized void add(String key, byte[] piece) {
    int hash = Arrays.hashCode(piece);
    if (pieceHashes.computeIfAbsent(key, _ -> hash) != hash) {
      findings.add("blobs", "the piece " + key + " comes again with other bytes");
    }
    String blob = key.substring(0, key.indexOf(':') + 1);
    Text text = texts.computeIfAbsent(blob, _ -> new Text(copyOf(null), 0, 0));
    if (key.equals(blob + text.pieces())) {
      text.sha256().update(piece);
      texts.put(blob, new Text(text.sha256(), text.pieces() + 1, text.bytes() + piece.length));
    }
  }

  /** Call once the topic of blobs has been read to an end that it had after all those records. */
  synchronized void check() {
    texts.forEach((blob, text) -> {
      if (blob.equals(HexFormat.of().formatHex(copyOf(text.sha256()).digest()) + ":")) {
        references.remove(PREFIX + blob + text.bytes());
      }
    });
    references.forEach(one -> findings.add("blobs", "no pieces add up to " + one.substring(1)));
    references.clear();
  }

  /** A new one for null. */
  private static MessageDigest copyOf(@Nullable MessageDigest digest) {
    try {
      return digest == null ? MessageDigest.getInstance("SHA-256") : (MessageDigest) digest.clone();
    } catch (NoSuchAlgorithmException | CloneNotSupportedException e) {
      throw new IllegalStateException(e);
    }
  }
}
