package dev.tidemark.source.postgres.setup;

import dev.tidemark.source.SourceException;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.ServerErrors;
import java.util.List;
import java.util.Optional;

/** The schema, event triggers and publications of one pipeline. */
public record Installation(Names names, String role, SourceOptions.Patterns patterns) {
  private static final String INSUFFICIENT_PRIVILEGE = "42501";
  private static final String RUN_THE_SCRIPT =
      " have an administrator run the script that `tidemark check --sql` prints";

  /** Only an administrator can name an event trigger, so one vouches for the schema {@code n}. */
  private static final String VOUCHED =
      """
      EXISTS (SELECT FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid
              WHERE pronamespace = n.oid AND evtname ^@ n.nspname)\
      """;

  /** Throws if the schema's functions, which a session will call, could be any user's. */
  public void refuseImpostor(Database database) {
    if (database.test(
        "SELECT NOT (pg_has_role(nspowner, current_user, 'USAGE') OR %s) FROM pg_namespace n WHERE nspname = ?"
            .formatted(VOUCHED),
        names.object())) {
      throw new SourceException(
          names.sql(
                  "the schema @name@ belongs to another user, and its event triggers are missing;")
              + RUN_THE_SCRIPT
              + ", and a superuser any step that the script hands back");
    }
  }

  /** A value that changes whenever a trigger or the publication does; empty if one is missing. */
  public Optional<String> guard(Database database) {
    return isCurrent(database)
        ? database.find(names.sql("SELECT @name@.guard()"))
        : Optional.empty();
  }

  public boolean isEarlier(Database database) {
    long version = version(database);
    return version > 0 && version < InstallationScript.VERSION;
  }

  /** Why the script must be run, for a role that cannot run it itself. */
  public String lack(Database database) {
    return isEarlier(database)
        ? "Tidemark's objects in the database are those of an earlier release (run tidemark upgrade before you replace them)"
        : "Tidemark's event triggers or publication are missing";
  }

  /**
   * Undoes what would make the application's updates fail after an upgrade of PostgreSQL. That
   * cannot wait for the server's settings, which an upgrade also loses, so it comes before any
   * check.
   */
  public void protectWrites(Database database) {
    if (isCurrent(database)) {
      database.execute(names.sql("SELECT @name@.publish_generated_columns()"));
      database.execute(names.sql("SELECT @name@.protect_writes()"));
    }
  }

  /** Makes what is missing, and returns the {@link #guard}. */
  public String ensure(Database database) {
    String guard = guard(database).orElseGet(() -> install(database));
    database.execute(InstallationScript.selection(this));
    database.execute(names.sql("SELECT @name@.note_capture_role()"));
    database.execute(names.sql("SELECT @name@.fill_reserve()"));
    return guard;
  }

  /** Lists what exists and, if {@code remove}, removes it. */
  public List<String> destroy(Database database, boolean remove) {
    List<String> found =
        database.texts(
            names.sql(
                """
                SELECT 'replication slot ' || slot_name FROM pg_replication_slots
                WHERE slot_name = '@name@' AND database = current_database()
                UNION ALL SELECT 'publication ' || pubname FROM pg_publication
                WHERE pubname = '@name@'
                UNION ALL SELECT count(*) || ' spare publications, whose names begin with @name@$'
                FROM pg_publication WHERE pubname ^@ '@name@$'
                HAVING count(*) > 0
                UNION ALL SELECT count(*) || ' single-table publications, whose names begin with @singles@'
                FROM pg_publication WHERE pubname ^@ '@singles@' HAVING count(*) > 0
                UNION ALL SELECT 'event trigger ' || evtname FROM pg_event_trigger
                JOIN pg_proc p ON p.oid = evtfoid WHERE pronamespace = to_regnamespace('@name@')
                UNION ALL SELECT 'schema ' || nspname FROM pg_namespace WHERE nspname = '@name@'
                UNION ALL SELECT 'large object ' || objoid FROM pg_description
                WHERE classoid = 'pg_largeobject'::regclass AND description = '@name@'
                """));
    if (remove && !found.isEmpty()) {
      new ReplicationSlot(database, names).drop();
      try {
        dropSingles(database);
        database.execute(InstallationScript.QUIETLY + String.join("\n", undo()));
      } catch (SourceException e) {
        throw needsSuperuser(
            e,
            "the slot is gone, but only a superuser or the role that ran the set-up may run "
                + String.join(" ", undo()));
      }
    }
    // A database that was replaced by a copy keeps the slot, and leaves all else in the copy.
    Optional<String> elsewhere =
        database.find(
            """
            SELECT database FROM pg_replication_slots
            WHERE slot_name = ? AND database <> current_database()
            """,
            names.object());
    if (remove && elsewhere.isPresent()) {
      throw new SourceException(
          ("the replication slot %s belongs to the database %s, and keeps the server's log; if it is"
                  + " this pipeline's, set source.url to that database and run destroy again")
              .formatted(names.object(), elsewhere.get()));
    }
    return found;
  }

  /** The schema takes the event triggers with it. The slot must be dropped first. */
  List<String> undo() {
    return List.of(
        names.sql("DROP SCHEMA IF EXISTS @name@ CASCADE;"),
        "DROP PUBLICATION IF EXISTS " + names.publications() + ";",
        names.sql(
            "DO $$ DECLARE added record; BEGIN FOR added IN SELECT pubname, pg_catalog.count(*) OVER () AS total"
                + " FROM pg_catalog.pg_publication"
                + " WHERE (pg_catalog.starts_with(pubname::text, '@name@$x') OR pg_catalog.starts_with(pubname::text, '@singles@'))"
                + " AND pg_catalog.pg_has_role(pubowner, 'USAGE')"
                + " LOOP EXECUTE pg_catalog.format('DROP PUBLICATION %I', added.pubname);"
                // Each takes two locks. A few need no commit, which a transaction block forbids.
                + " IF added.total > 0.75 * pg_catalog.current_setting('max_locks_per_transaction')::int"
                + " * pg_catalog.current_setting('max_connections')::int THEN COMMIT; END IF;"
                + " END LOOP; END $$;"),
        names.sql("SELECT " + InstallationScript.UNLINK_LEDGER + ";"));
  }

  /** A few at a time, as the server has room for only so many locks. */
  private void dropSingles(Database database) {
    String batches =
        """
        SELECT string_agg(quote_ident(pubname), ', ') FROM (
          SELECT pubname, row_number() OVER () / 200 AS batch FROM pg_publication
          WHERE pubname ^@ '@singles@' AND pg_has_role(pubowner, 'USAGE')) singles GROUP BY batch
        """;
    for (String batch : database.texts(names.sql(batches))) {
      database.execute(InstallationScript.QUIETLY + "DROP PUBLICATION IF EXISTS " + batch);
    }
  }

  private boolean isCurrent(Database database) {
    long version = version(database);
    if (version > InstallationScript.VERSION) {
      throw new SourceException("a newer release set the source up; upgrade Tidemark here");
    }
    return version == InstallationScript.VERSION;
  }

  /** Zero if there is no installation that this role may use. */
  private long version(Database database) {
    boolean trusted =
        database.test(
            """
            SELECT has_schema_privilege(n.oid, 'USAGE') AND NOT EXISTS (
              SELECT FROM pg_proc f WHERE pronamespace = n.oid AND proname = 'version'
                AND NOT has_function_privilege(f.oid, 'EXECUTE'))
            FROM pg_namespace n WHERE nspname = ? AND
            """
                + VOUCHED,
            names.object());
    if (!trusted) {
      return 0;
    }
    return database.test(names.sql("SELECT to_regprocedure('@name@.version()') IS NOT NULL"))
        ? database.number(names.sql("SELECT @name@.version()"))
        : 1;
  }

  private String install(Database database) {
    String lack = lack(database);
    // Nodes start together. The one that waits here must not end the winner's tail.
    database.execute(names.sql("SELECT pg_advisory_lock(hashtext('@name@'))"));
    try {
      if (guard(database).isEmpty()) {
        database.execute(InstallationScript.objects(this));
      }
    } catch (SourceException e) {
      database.close();
      throw needsSuperuser(
          e, "%s, and %s may not create them;".formatted(lack, role) + RUN_THE_SCRIPT);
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
