package dev.tidemark.source.postgres.setup;

import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import java.util.Optional;

/**
 * {@code pg_dump} locks every table, and fails at those in Tidemark's schema unless its role may
 * read them. The database's owner often makes the backups, and may not.
 */
public final class OwnersDump {
  /**
   * Before the set-up, an owner who may make roles is taken for the administrator who will run it.
   */
  private static final String SHUT_OUT_OWNER =
      """
      SELECT rolname::text FROM pg_database JOIN pg_roles r ON r.oid = datdba
      WHERE datname = current_database() AND NOT pg_has_role(datdba, 'pg_read_all_data', 'USAGE')
        AND NOT coalesce(
          (SELECT pg_has_role(datdba, nspowner, 'USAGE') FROM pg_namespace WHERE nspname = ?), rolcreaterole)
      """;

  private OwnersDump() {}

  public static Optional<Problem> note(Database database, Names names) {
    return database
        .find(SHUT_OUT_OWNER, names.object())
        .map(owner ->
            Problem.note(
                "once another role has run the set-up script, a plain pg_dump by the database's owner %s fails"
                    .formatted(owner),
                "if that role makes backups, add --exclude-table='tidemark_*.([^t]*|tidemark_[^u]*)' to its command"));
  }
}
