package dev.tidemark.source.postgres.log;

import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.util.Set;

/**
 * Tells the messages that Tidemark's functions have logged from those of a role that has only read
 * the secret. See receipts.sql.
 */
final class Receipts {
  private final Database database;
  private final String question;
  private final long sincePos;
  private Set<Long> known = Set.of();

  /** The source has no receipts up to {@code sincePos}, so there a signature has to do. */
  Receipts(Database database, Names names, long sincePos) {
    this.database = database;
    this.sincePos = sincePos;
    question = names.sql("SELECT @name@.receipts(?)");
  }

  /**
   * For the message that ends at this position. A false one is not just ignored, as a relay that
   * read it again after a crash would believe it.
   */
  void require(long pos) {
    if (pos <= sincePos || known.contains(pos)) {
      return;
    }
    known = Set.copyOf(database.query(question, row -> row.getLong(1), pos));
    if (!known.contains(pos)) {
      throw new ImpasseException("a role that can read Tidemark's secret has forged a message");
    }
  }
}
