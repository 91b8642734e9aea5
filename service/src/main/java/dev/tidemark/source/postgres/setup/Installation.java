package dev.tidemark.source.postgres.setup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.ServerErrors;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/** The schema, event triggers and publication of one pipeline. */
public record Installation(Names names, String role) {
  private static final String INSUFFICIENT_PRIVILEGE = "42501";

  private static final List<String> PARTS =
      List.of("state.sql", "describe.sql", "triggers.sql", "publication.sql", "grants.sql");

  private static final String FRAME =
      """
      BEGIN;
      SET LOCAL search_path = pg_catalog, pg_temp;
      SELECT pg_advisory_xact_lock(hashtext('@name@'));

      @parts@
      COMMIT;

      -- A running relay may hold an older secret.
      SELECT pg_catalog.pg_terminate_backend(active_pid) FROM pg_catalog.pg_replication_slots
      WHERE slot_name = '@name@' AND database = pg_catalog.current_database();
      """;

  String script() {
    String parts = String.join("\n", PARTS.stream().map(Installation::resource).toList());
    return names.sql(FRAME.replace("@parts@", parts)).replace("@role@", Names.quote(role));
  }

  private static String resource(String name) {
    try (InputStream file = requireNonNull(Installation.class.getResourceAsStream(name))) {
      return new String(file.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A value that changes whenever a trigger or the publication does; empty if one is missing. */
  public Optional<String> guard(Database database) {
    // Only a superuser can make an event trigger, so one vouches for the schema's functions.
    boolean trusted =
        database.test(
            """
            SELECT has_schema_privilege(n.oid, 'USAGE') FROM pg_event_trigger e
            JOIN pg_proc p ON p.oid = e.evtfoid JOIN pg_namespace n ON n.oid = p.pronamespace
            WHERE n.nspname = ?
            """,
            names.object());
    return trusted ? database.find(names.sql("SELECT @name@.guard()")) : Optional.empty();
  }

  /** Makes what is missing, and returns the {@link #guard}. */
  public String ensure(Database database) {
    return guard(database).orElseGet(() -> install(database));
  }

  /** Lists what exists and, if {@code remove}, removes it. */
  public List<String> destroy(Database database, boolean remove) {
    List<String> found =
        database.query(
            names.sql(
                """
                SELECT 'replication slot ' || slot_name FROM pg_replication_slots
                WHERE slot_name = '@name@' AND database = current_database()
                UNION ALL SELECT 'publication ' || pubname FROM pg_publication
                WHERE pubname = '@name@'
                UNION ALL SELECT 'event trigger ' || evtname FROM pg_event_trigger
                WHERE evtname IN ('@name@_start', '@name@_rewrite', '@name@_drop', '@name@_end')
                UNION ALL SELECT 'schema ' || nspname FROM pg_namespace WHERE nspname = '@name@'
                """),
            row -> row.getString(1));
    if (remove && !found.isEmpty()) {
      new ReplicationSlot(database, names).drop();
      try {
        database.execute(String.join("\n", undo()));
      } catch (SourceException e) {
        throw needsSuperuser(
            e, "the slot is gone, but only a superuser may run " + String.join(" ", undo()));
      }
    }
    return found;
  }

  /** The schema takes the event triggers with it. The slot must be dropped first. */
  List<String> undo() {
    return List.of(
        names.sql("DROP SCHEMA IF EXISTS @name@ CASCADE;"),
        names.sql("DROP PUBLICATION IF EXISTS @name@;"));
  }

  private String install(Database database) {
    // Nodes start together. The one that waits here must not end the winner's tail.
    database.execute(names.sql("SELECT pg_advisory_lock(hashtext('@name@'))"));
    try {
      if (guard(database).isEmpty()) {
        database.execute(script());
      }
    } catch (SourceException e) {
      database.close();
      throw needsSuperuser(
          e,
          "Tidemark's event triggers or publication are missing, and %s may not create them;"
                  .formatted(role)
              + " have a superuser run the script that `tidemark check --sql` prints");
    }
    database.execute(names.sql("SELECT pg_advisory_unlock(hashtext('@name@'))"));
    return guard(database)
        .orElseThrow(() -> new SourceException("Tidemark's event triggers were changed just now"));
  }

  private static SourceException needsSuperuser(SourceException failure, String message) {
    return ServerErrors.state(failure).equals(INSUFFICIENT_PRIVILEGE)
        ? new SourceException(message, failure)
        : failure;
  }
}
