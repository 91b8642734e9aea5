package dev.tidemark.source.postgres.log;

import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.security.MessageDigest;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.function.Predicate;

/**
 * What messages are signed with: the secret, and a pepper that no reader of tables can get at. Up
 * to 0.4.0 there was no pepper. Up to 0.3.0 the secret lay in a table, which other publications
 * carried away, so the upgrade replaces it. The log may still hold messages of either time.
 */
final class Secrets {
  private final byte[] present;
  private final byte[] peppered;
  private final byte[] former;

  /** Every transaction that used the former secret had ended by then, so has a lower id. */
  private final long formerUntilTxid;

  private final long plainUntilTxid;

  private Secrets(ResultSet row) throws SQLException {
    present = HexFormat.of().parseHex(row.getString(1));
    peppered = HexFormat.of().parseHex(row.getString(2));
    former = HexFormat.of().parseHex(row.getString(3));
    formerUntilTxid = row.getLong(4);
    plainUntilTxid = row.getLong(5);
  }

  static Secrets read(Database database, Names names) {
    String sql =
        """
        SELECT encode(secret, 'hex'), encode(secret || @name@.pepper(), 'hex'),
          encode(former_secret, 'hex'), former_until, @name@.end_plain_signatures()
        FROM @name@.tidemark_state
        """;
    return database.query(names.sql(sql), Secrets::new).getFirst();
  }

  byte[] present() {
    return present;
  }

  boolean signsLike(Secrets other) {
    return MessageDigest.isEqual(peppered, other.peppered);
  }

  /** One with a lower id may also have begun before the upgrade, and signed only after it. */
  boolean anyMatch(long txid, Predicate<byte[]> signed) {
    return signed.test(peppered)
        || (txid < plainUntilTxid && signed.test(present))
        || (txid < formerUntilTxid && signed.test(former));
  }
}
