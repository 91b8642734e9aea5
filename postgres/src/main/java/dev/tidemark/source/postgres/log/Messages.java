package dev.tidemark.source.postgres.log;

import dev.tidemark.bytes.ByteReader;
import dev.tidemark.bytes.Slice;
import dev.tidemark.source.Session;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.Wire;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tools.jackson.core.JacksonException;

/**
 * Reads the logical messages that {@code emit} in state.sql signs, and passes over all others.
 *
 * <pre>
 * content   = signature: 32 bytes | body
 * body      = version: 1 byte | kind: 1 byte | payload
 * signature = SHA-256(secret | transaction id: 8 bytes | SHA-256(body))
 * </pre>
 *
 * In place of the signature, one with a receipt may have zeros, and one with none a pass whose hash
 * an earlier message {@code T} of its transaction has given.
 *
 * <p>The other kinds are {@code M}, a mark under {@link MarkCipher}; {@code D}, an {@link
 * TriggerMessage}, as is {@code A}; {@code E}, edits of gates; {@code U}, which says that a right
 * was taken from the role; {@code H}, for {@link RightsWatch}; {@code O}, for {@link Regrants};
 * {@code S}, which names a spare publication that a table has joined; and {@code G}, which says
 * that the event triggers no longer match the guard in its payload. The others list tables, for
 * {@link TransactionBuffer}.
 */
public final class Messages {
  public static final int MAX_PAYLOAD_BYTES = Session.MAX_MARK_BYTES;

  private static final int VERSION = 1;
  private static final int SIGNATURE_BYTES = 32;
  private static final int HEADER_BYTES = SIGNATURE_BYTES + 2;
  private static final byte[] UNSIGNED = new byte[SIGNATURE_BYTES];

  private final String prefix;
  private final Secrets secrets;
  private final SecretWatch secretWatch;
  private final String guard;
  private final List<String> publications;
  private final MarkReader marks;
  private final Receipts receipts;
  private final LoggedCopies logged;
  private final MessageDigest sha256 = newSha256();

  /** The hashes of the passes that count in the transaction at {@code ticketsPos}. */
  private final Set<Slice> tickets = new HashSet<>();

  private long ticketsPos;

  Messages(
      Names names,
      Secrets secrets,
      SecretWatch secretWatch,
      MarkReader marks,
      Receipts receipts,
      LoggedCopies logged,
      String guard,
      List<String> publications) {
    this.publications = publications;
    this.prefix = names.object();
    this.secrets = secrets;
    this.secretWatch = secretWatch;
    this.guard = guard;
    this.marks = marks;
    this.receipts = receipts;
    this.logged = logged;
  }

  static MessageDigest newSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  /**
   * @param commitPos inside the commit record of the transaction
   * @param lastCommitPos that of the last one which this stream has given whole, or zero
   */
  void read(
      Wire wire, long txid, long commitPos, long lastCommitPos, TransactionBuffer transaction) {
    boolean transactional = wire.readByte() == 1;
    long pos = wire.readLong();
    String given = wire.readString();
    if (!transactional && given.equals(prefix + "$copy")) {
      logged.read(wire, pos, lastCommitPos);
    }
    if (!transactional || !given.equals(prefix)) {
      return;
    }
    int length = wire.readInt();
    if (length < HEADER_BYTES
        || length > HEADER_BYTES + MAX_PAYLOAD_BYTES + MarkCipher.EXTRA_BYTES) {
      return;
    }
    Slice whole = wire.read(length);
    ByteReader content = new ByteReader(whole);
    byte[] signature = content.read(SIGNATURE_BYTES).toArray();
    Slice signed = content.rest();
    if (commitPos != ticketsPos) {
      tickets.clear();
      ticketsPos = commitPos;
    }
    boolean proved = !tickets.isEmpty() && tickets.contains(Slice.of(sha256.digest(signature)));
    if (Arrays.equals(signature, UNSIGNED)) {
      if (!receipts.has(pos, txid, whole)) {
        return;
      }
      proved = true;
    } else if (!proved
        && !secrets.anyMatch(
            txid, secret -> MessageDigest.isEqual(signature, sign(secret, txid, signed)))) {
      secretWatch.missigned(pos);
      return;
    }
    ByteReader body = new ByteReader(signed);
    int kind = readKind(body);
    if (!proved && kind != 'M' && kind != 'G') {
      receipts.require(pos, commitPos, txid, whole);
    }
    parseAndObey(kind, body.rest(), pos, txid, transaction);
  }

  /** Only Tidemark's administrator can write a copy, so it needs no proof. */
  void read(MessageCopies.Copy copy, TransactionBuffer transaction) {
    ByteReader body = new ByteReader(copy.body());
    int kind = readKind(body);
    parseAndObey(kind, body.rest(), copy.pos(), copy.txid(), transaction);
  }

  private static int readKind(ByteReader body) {
    if (body.readByte() != VERSION) {
      throw new ImpasseException(
          "a newer release set the source up; upgrade Tidemark on this node");
    }
    return body.readByte();
  }

  private void parseAndObey(
      int kind, Slice payload, long pos, long txid, TransactionBuffer transaction) {
    try {
      obey(kind, payload, pos, txid, transaction);
    } catch (JacksonException e) {
      throw new ImpasseException("a signed message cannot be parsed");
    }
  }

  private void obey(int kind, Slice payload, long pos, long txid, TransactionBuffer transaction) {
    switch (kind) {
      case 'M' -> marks.read(payload, pos).ifPresent(transaction::addMark);
      case 'A', 'D' -> transaction.addAnnouncement(TriggerMessage.parse(payload), payload, txid);
      case 'O' -> transaction.addRegrants(payload, pos, txid);
      case 'E' -> transaction.addEdits(payload);
      case 'K' -> transaction.addKnown(payload);
      case 'F' -> transaction.addFreed(payload);
      case 'L' -> transaction.addLate(payload);
      case 'W' -> transaction.addWithheld(payload);
      case 'R' -> transaction.addReleased(payload);
      case 'N' -> transaction.addMissed(payload);
      case 'U' -> transaction.addRevocation();
      case 'H' -> transaction.addMemberships(Payloads.parse(payload, Integer.class));
      case 'V' -> transaction.addVouched(payload);
      case 'T' -> tickets.add(Slice.of(payload.toArray()));
      case 'S' -> requireNamed(payload.text(), txid);
      case 'G' -> {
        if (payload.text().equals(guard)) {
          throw new ImpasseException("Tidemark's event triggers or publication were tampered with");
        }
      }
      default -> throw new ImpasseException("a signed message has the unknown kind " + kind);
    }
  }

  /** Releases up to 0.7.0 left the name out, and had only the spares that the set-up makes. */
  private void requireNamed(String spare, long txid) {
    if (!publications.contains(spare.isEmpty() ? prefix + "$1" : spare)) {
      // The next tail takes the names from the catalog.
      var _ = receipts.awaitVisible(txid);
      throw new ImpasseException("more spare publications are now in use, so the relay restarts");
    }
  }

  private byte[] sign(byte[] secret, long txid, Slice body) {
    sha256.update(body.array(), body.offset(), body.length());
    byte[] bodyHash = sha256.digest();
    sha256.update(secret);
    sha256.update(ByteBuffer.allocate(Long.BYTES).putLong(txid).array());
    return sha256.digest(bodyHash);
  }
}
