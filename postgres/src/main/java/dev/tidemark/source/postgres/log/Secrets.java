package dev.tidemark.source.postgres.log;

import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.util.HexFormat;
import java.util.function.Predicate;

/**
 * What messages are signed with. Up to 0.3.0 the secret lay in a table, which other publications
 * carried away. The upgrade replaces it, but the log may still hold messages that it signed.
 */
final class Secrets {
  private final byte[] present;
  private final byte[] former;

  /** Every transaction that used the former secret had ended by then, so has a lower id. */
  private final long formerUntilTxid;

  private Secrets(String present, String former, long formerUntilTxid) {
    this.present = HexFormat.of().parseHex(present);
    this.former = HexFormat.of().parseHex(former);
    this.formerUntilTxid = formerUntilTxid;
  }

  static Secrets read(Database database, Names names) {
    String sql =
        "SELECT encode(secret, 'hex'), encode(former_secret, 'hex'), former_until"
            + " FROM @name@.tidemark_state";
    return database.row(
        names.sql(sql), row -> new Secrets(row.getString(1), row.getString(2), row.getLong(3)));
  }

  byte[] present() {
    return present;
  }

  /** One with a lower id may also have begun before the upgrade, and signed only after it. */
  boolean anyMatch(long txid, Predicate<byte[]> signed) {
    return signed.test(present) || (txid < formerUntilTxid && signed.test(former));
  }
}
