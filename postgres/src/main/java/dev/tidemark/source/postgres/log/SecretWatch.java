package dev.tidemark.source.postgres.log;

import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.security.MessageDigest;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out why a message's signature is wrong. Any user can log such a message, which must not
 * stop the relay. But if the secret has been replaced, as by a restore in place, every mark is like
 * that.
 */
final class SecretWatch {
  private static final Logger LOG = LoggerFactory.getLogger(SecretWatch.class);

  private final Supplier<Database> connect;
  private final Names names;
  private final Secrets secrets;

  /** The secret still stood when the log had come this far, so a flood costs few questions. */
  private long checkedPos;

  private boolean warned;

  /** {@code secrets} were read after the log had reached {@code pos}. */
  SecretWatch(Supplier<Database> connect, Names names, Secrets secrets, long pos) {
    this.connect = connect;
    this.names = names;
    this.secrets = secrets;
    checkedPos = pos;
  }

  /** Returns only if the message that ends at this position may be passed over. */
  void missigned(long pos) {
    if (pos > checkedPos) {
      try (Database database = connect.get()) {
        long reached = database.number("SELECT pg_current_wal_insert_lsn() - '0/0'");
        if (!MessageDigest.isEqual(Secrets.read(database, names).present(), secrets.present())) {
          throw new SourceException("the database has been set up anew, so the relay restarts");
        }
        checkedPos = reached;
      }
    }
    if (!warned) {
      warned = true;
      LOG.warn("Ignoring messages under the prefix {} that Tidemark did not sign", names.object());
    }
  }
}
