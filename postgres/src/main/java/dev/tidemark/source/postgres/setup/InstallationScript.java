package dev.tidemark.source.postgres.setup;

import static java.util.stream.Collectors.joining;

import dev.tidemark.source.postgres.catalog.ConflictingPublication;
import dev.tidemark.source.postgres.catalog.Inventory;
import dev.tidemark.source.postgres.catalog.Originals;
import dev.tidemark.source.postgres.catalog.OwnersCode;
import dev.tidemark.source.postgres.catalog.Subscriptions;
import dev.tidemark.source.postgres.catalog.TypeParts;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.PrimaryFinder;
import java.util.List;

/** The SQL that makes a pipeline's objects, or brings those of an earlier release up to date. */
final class InstallationScript {
  /** Rises whenever nodes need something that earlier scripts did not make. */
  static final int VERSION = 9;

  /** Follows {@code SELECT}. Tidemark's large objects are in no schema, and bear a comment. */
  static final String UNLINK_LEDGER =
      "pg_catalog.lo_unlink(objoid) FROM pg_catalog.pg_description"
          + " JOIN pg_catalog.pg_largeobject_metadata ON oid = objoid AND pg_catalog.pg_has_role(lomowner, 'USAGE')"
          + " WHERE classoid = 'pg_catalog.pg_largeobject'::regclass::oid AND description = '@name@'";

  private static final String MUTE = Names.resource(InstallationScript.class, "mute.sql").strip();

  /** Keeps the {@link OtherTriggers} out of the rest of a transaction. */
  static final String QUIETLY =
      "DO $$\nDECLARE\n  lenders CONSTANT jsonb := %s;\nBEGIN\n  %s\nEND $$;"
          .formatted(OtherTriggers.BY_MODE, MUTE);

  private static final List<String> PARTS =
      List.of(
          "state.sql",
          "slot.sql",
          "ledger.sql",
          "message_copies.sql",
          "receipts.sql",
          "latest.sql",
          "commands.sql",
          "strays.sql",
          "types.sql",
          "describe.sql",
          "announce.sql",
          "affected.sql",
          "publication.sql",
          "singles.sql",
          "planning.sql",
          "oversized.sql",
          "identity.sql",
          "protection.sql",
          "spares.sql",
          "selection.sql",
          "copies.sql",
          "lineage.sql",
          "fillers.sql",
          "partitions.sql",
          "changes.sql",
          "moves.sql",
          "schemas.sql",
          "locks.sql",
          "intake.sql",
          "unlocked.sql",
          "granted.sql",
          "arrivals.sql",
          "restores.sql",
          "unlogged.sql",
          "gates.sql",
          "undecoded.sql",
          "deferred.sql",
          "triggers.sql",
          "commit.sql",
          "upgrade.sql",
          "event_triggers.sql",
          "standbys.sql",
          "pages.sql",
          "grants.sql");

  /** The application's DDL may queue behind this transaction, so it waits for no lock for long. */
  private static final String FRAME =
      """
      BEGIN ISOLATION LEVEL READ COMMITTED;
      SET LOCAL search_path = pg_catalog, pg_temp;
      SET LOCAL client_min_messages = warning;
      SELECT pg_advisory_xact_lock(hashtext('@name@'));
      SET LOCAL lock_timeout = '500ms';
      @quietly@

      @parts@
      SELECT @name@.prepare_receipts();
      SELECT @name@.accept_guard(hash) FROM @name@.guarded_parts() WHERE current_setting('@name@.guarded') = 'yes';
      COMMIT;

      -- If that has failed and the client goes on, the calls below could reach another user's functions.
      DO $$ BEGIN
        PERFORM pg_terminate_backend(pg_backend_pid()) WHERE NOT EXISTS (
          SELECT FROM pg_namespace WHERE nspname = '@name@' AND pg_has_role(nspowner, current_user, 'USAGE'));
      END $$;

      -- A running relay may hold an older secret or guard.
      CALL @name@.attempt($$SELECT pg_catalog.pg_terminate_backend(active_pid)
        FROM pg_catalog.pg_replication_slots WHERE slot_name = '@name@' AND database = pg_catalog.current_database();$$);
      SELECT @name@.protect_writes();
      """;

  private InstallationScript() {}

  /** The part that is the same for every database, given the pipeline's name and role. */
  static String objects(Installation installation) {
    String parts =
        PARTS.stream()
            .map(part -> Names.resource(InstallationScript.class, part))
            .collect(joining("\n"));
    String script =
        FRAME
            .replace("@parts@", parts)
            .replace("@quietly@", QUIETLY)
            .replace("@mute@", MUTE)
            .replace("@lenders@", OtherTriggers.BY_MODE)
            .replace("@owners_code@", OwnersCode.sql("runner"))
            .replace("@originals@", Originals.sql("reader"))
            .replace("@note_name@", Originals.NOTE_NAME)
            .replace("@name_parts@", Originals.NAME_PARTS)
            .replace("@stray_grants@", StrayGrants.SQL)
            .replace("@slot_holder@", StrayGrants.SLOT_HOLDER)
            .replace("@version@", Integer.toString(VERSION))
            .replace("@spares@", Integer.toString(Names.SPARE_PUBLICATIONS))
            .replace("@clash@", ConflictingPublication.SQL)
            .replace(
                "@first_clash_version@", Integer.toString(ConflictingPublication.FIRST_VERSION))
            .replace("@parts_of_whole@", TypeParts.of("whole"))
            .replace("@unlink_ledger@", UNLINK_LEDGER)
            .replace("@filler@", Subscriptions.FILLER)
            .replace("@timeline@", PrimaryFinder.TIMELINE)
            .replace("@user_tables@", Inventory.TABLES)
            .replace("@odd_money@", Inventory.ODD_MONEY)
            .replace("@naming_columns@", Inventory.NAMING_COLUMNS);
    return installation
        .names()
        .sql(script)
        .replace("@role@", Names.quote(installation.role()))
        .replace("@role_name@", Names.literal(installation.role()));
  }

  /** Tells the event triggers which new tables are wanted. */
  static String selection(Installation installation) {
    return installation.names().sql("SELECT @name@.select_tables")
        + "(%s, %s);\n"
            .formatted(
                array(installation.patterns().include()), array(installation.patterns().exclude()));
  }

  private static String array(List<String> texts) {
    return texts.stream().map(Names::literal).collect(joining(", ", "ARRAY[", "]::text[]"));
  }
}
