package dev.tidemark.source.postgres.log;

import dev.tidemark.bytes.Slice;
import dev.tidemark.model.mark.Token;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.read.Snapshots;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the messages that Tidemark's functions have logged from those of a role that has only read
 * the secret. See receipts.sql.
 */
final class Receipts {
  private static final Logger LOG = LoggerFactory.getLogger(Receipts.class);

  private final Database database;
  private final String question;
  private final long sincePos;
  private final long judgedPos;
  private final DigestReceipts digests = new DigestReceipts();
  private Set<Long> known = Set.of();
  private @Nullable Blank blank;

  /** No commit that the token sees has a receipt from the one position up to below the other. */
  private record Blank(Token token, long fromPos, long toPos) {
    boolean covers(long pos, long txid) {
      return token.sees(txid) && pos >= fromPos && pos < toPos;
    }
  }

  /**
   * @param sincePos up to here the log is that of an earlier release, which left no receipts
   * @param judgedPos a relay has confirmed the commits up to here, so their receipts may be gone
   */
  Receipts(Database database, Names names, long sincePos, long judgedPos) {
    this.judgedPos = judgedPos;
    this.database = database;
    this.sincePos = sincePos;
    question = names.sql("SELECT @name@.receipts(?)");
  }

  /** Must precede the making of a slot, so that all of its log has receipts. */
  static void prepare(Database database, Names names) {
    if (!database.test(names.sql("SELECT @name@.prepare_receipts()"))) {
      LOG.warn(
          "Tidemark's large object cannot be used, so a crash soon after DDL will cost a gap; turn"
              + " lo_compat_privileges off, and run the script that `tidemark check --sql` prints");
    }
  }

  /**
   * For the message that ends at {@code pos}. One with no receipt is not just ignored, as it would
   * be hidden DDL if an administrator had removed the receipt.
   */
  void require(long pos, long commitPos, long txid, Slice content) {
    if (pos <= sincePos || commitPos <= judgedPos || known.contains(pos)) {
      return;
    }
    if (digests.isEmpty()) {
      lookUp(pos);
    }
    if (!has(pos, txid, content)) {
      throw new ImpasseException("a role that can read Tidemark's secret has forged a message");
    }
  }

  /** For a message with no signature. Any user can log those, so a flood costs few questions. */
  boolean has(long pos, long txid, Slice content) {
    return hasPosition(pos, txid) || digests.take(pos, txid, content);
  }

  /** If not, the digests of this transaction have been read. */
  private boolean hasPosition(long pos, long txid) {
    if (known.contains(pos)) {
      return true;
    }
    if (blank != null && blank.covers(pos, txid)) {
      return false;
    }
    Token before = awaitVisible(txid);
    // Only the later receipts in an answer are sure. The one that is asked for may be a guess.
    lookUp(pos - 1);
    if (known.contains(pos)) {
      return true;
    }
    blank = new Blank(before, pos, known.stream().min(Long::compare).orElse(Long.MAX_VALUE));
    return false;
  }

  /** The log can show a commit before queries do. */
  Token awaitVisible(long txid) {
    for (int nap = 0; nap < 500; nap++) {
      Token token = Snapshots.parseToken(database.text("SELECT pg_current_snapshot()::text"));
      if (token.sees(txid)) {
        return token;
      }
      database.execute("SELECT pg_sleep(0.01)");
    }
    throw new SourceException(
        "a commit with DDL awaits a synchronous standby, so the relay restarts");
  }

  private void lookUp(long pos) {
    known = digests.replaceFrom(database.query(question, row -> row.getLong(1), pos));
  }
}
