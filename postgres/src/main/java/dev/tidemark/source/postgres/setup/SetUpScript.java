package dev.tidemark.source.postgres.setup;

import dev.tidemark.source.SourceAdmin;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.postgres.catalog.InventoriedTable;
import dev.tidemark.source.postgres.catalog.Inventory;
import dev.tidemark.source.postgres.connection.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Writes the DBA's script. Its undo is commented out, so the whole can be piped to psql. */
public final class SetUpScript {
  private static final String SETTINGS =
      "SET search_path = pg_catalog, pg_temp; SET client_encoding = 'UTF8';";

  private final List<String> steps = new ArrayList<>();
  private final List<String> undo = new ArrayList<>();

  private SetUpScript() {}

  /** With no file for its fixed part, the script has that in line. */
  public static String write(
      ServerChecks server,
      Installation installation,
      Inventory inventory,
      Optional<SourceAdmin.Include> fixedPart) {
    SetUpScript script = new SetUpScript();
    script.steps.add(installation.names().sql(Names.resource(SetUpScript.class, "overview.sql")));
    // The database's owner chooses its defaults, and could have the text below mean something else.
    script.add(SETTINGS, SETTINGS);
    // The triggers log messages too, so this cannot wait for the first node.
    for (Problem reader : server.otherReaders()) {
      script.raise(reader.fatal() ? "EXCEPTION" : "NOTICE", reader);
    }
    inventory.unreadable().forEach(table -> script.raise("WARNING", table));
    script.undo.add(
        installation
            .names()
            .sql(
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
                    + " WHERE slot_name = '@name@' AND database = current_database();"));
    script.undo.addAll(installation.undo());
    script.settings(server);
    String objects = InstallationScript.objects(installation);
    script.steps.add(fixedPart.map(file -> include(file, objects)).orElse(objects));
    script.steps.add(InstallationScript.selection(installation));
    script.role(server);
    script.futureTables(server);
    script.tables(installation.names(), inventory);
    script.steps.add("RESET search_path;");
    script.steps.add(
        "\n-- To undo it, stop Tidemark and run these lines without their dashes."
            + " If another pipeline stays, leave out those for the server, and for a role that it uses.");
    script.undo.forEach(line -> script.steps.add("-- " + line));
    return String.join("\n", script.steps) + "\n";
  }

  /**
   * If the file were missing and psql went on, the calls below could reach another user's
   * functions.
   */
  private static String include(SourceAdmin.Include file, String objects) {
    file.store().accept(objects);
    return """
    -- Version %d of the functions, triggers and publications. They depend only on the pipeline's name and role.
    \\set ON_ERROR_STOP on
    \\ir '%s'
    """
        .formatted(
            InstallationScript.VERSION,
            file.name().replace("\\", "\\\\").replace("'", "''").replace("\n", "\\n"));
  }

  private void raise(String level, Problem problem) {
    String body =
        "BEGIN RAISE %s USING MESSAGE = %s; END"
            .formatted(level, Names.literal(problem.sentence()));
    steps.add("DO " + Names.literal(body) + ";");
  }

  /** No function or block may run ALTER SYSTEM, so it is psql that passes over it. */
  private void settings(ServerChecks server) {
    String level = server.setting("wal_level");
    boolean uncapped =
        server.setting("max_slot_wal_keep_size").equals("-1")
            && !server.options().acceptedRisks().contains("uncapped_slot");
    if (level.equals("logical") && !uncapped) {
      return;
    }
    steps.add(
        """
        SELECT current_setting('is_superuser')::boolean
          AND current_setting('allow_alter_system', true) IS DISTINCT FROM 'off' AS may_alter_system \\gset
        \\if :may_alter_system\
        """);
    if (!level.equals("logical")) {
      add(
          "ALTER SYSTEM SET wal_level = logical; -- takes effect at a restart",
          "ALTER SYSTEM SET wal_level = " + level + ";");
    }
    if (uncapped) {
      add(
          "ALTER SYSTEM SET max_slot_wal_keep_size = '"
              + server.proposedLogCap()
              + "'; -- choose what the disk can spare",
          "ALTER SYSTEM RESET max_slot_wal_keep_size;");
      add("SELECT pg_reload_conf();", "SELECT pg_reload_conf();");
    }
    steps.add(
        """
        \\else
        \\warn 'WARNING:  you may not change the settings of the server here; tidemark check names those to set'
        \\endif\
        """);
  }

  private void role(ServerChecks server) {
    RoleLimit limit = server.roleLimit();
    RoleLimit.Change change = limit.change();
    if (change.present() != change.wanted()) {
      add(
          attempt(server.names(), limit.statement(change.wanted()))
              + " -- leave this out if anything else logs in as this role",
          limit.statement(change.present()) + ";");
    }
    if (!server.mayReplicate()) {
      add(attempt(server.names(), server.replication(true)), server.replication(false) + ";");
    }
  }

  /** A grant that would open more than the config asks for is only offered. */
  private void futureTables(ServerChecks server) {
    Set<FutureGrant> grants = FutureGrant.missing(server.database(), server.options().patterns());
    if (!grants.isEmpty()) {
      steps.add(
          """
          -- These let Tidemark capture new tables from their first row. Without them, grant SELECT in each
          -- migration. A line with dashes would also open tables or columns that are not to be captured.\
          """);
    }
    for (FutureGrant grant : grants) {
      if (grant.exact()) {
        add(
            attempt(server.names(), grant.grant(server.role())) + " -- for new tables",
            grant.revoke(server.role()) + ";");
      } else {
        steps.add(comment(grant.grant(server.role()) + ";"));
      }
    }
  }

  private static String comment(String text) {
    return "-- " + text.replaceAll("\\p{Cntrl}", " ");
  }

  private static String attempt(Names names, String statement) {
    return names.sql("CALL @name@.attempt(") + Names.literal(statement + ";") + ");";
  }

  private void tables(Names names, Inventory inventory) {
    steps.add(
        """
        -- Each call grants SELECT and sets REPLICA IDENTITY FULL, if the table can still be captured.
        -- That needs a moment of exclusive lock. The last call names the tables that were in use.\
        """);
    add("SET lock_timeout = '500ms';", "SET lock_timeout = '500ms';");
    steps.add(names.sql("SET @name@.busy = '';"));
    steps.add(names.sql("SET @name@.reader = ") + Names.literal(inventory.role()) + ";");
    for (InventoriedTable table : inventory.unprepared()) {
      String name = Names.quote(table.name());
      List<String> arguments =
          new ArrayList<>(
              List.of(Names.literal(table.name().schema()), Names.literal(table.name().table())));
      if (!table.namingColumns().isEmpty()) {
        arguments.add(
            table.namingColumns().stream()
                .map(Names::literal)
                .collect(Collectors.joining(", ", "ARRAY[", "]")));
      }
      for (Problem caution : table.cautions()) {
        steps.add(comment(caution.sentence()));
      }
      steps.add(names.sql("CALL @name@.prepare(") + String.join(", ", arguments) + ");");
      if (!table.granted()) {
        undo.add("REVOKE SELECT ON %s FROM %s;".formatted(name, Names.quote(inventory.role())));
      }
      if (table.isOrdinary() && !table.fullIdentity()) {
        undo.add(restoreIdentity(name, table.identity()));
      }
    }
    steps.add(names.sql("CALL @name@.report_busy();"));
  }

  /** This pipeline's publications are gone by then, so any that has the table is another's. */
  private static String restoreIdentity(String table, String identity) {
    String body =
        ("BEGIN IF NOT EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid"
                + " WHERE pubname ^@ 'tidemark_' AND prrelid ="
                + " (SELECT typrelid FROM pg_type WHERE oid = pg_typeof(NULL::%1$s)))"
                + " THEN ALTER TABLE ONLY %1$s REPLICA IDENTITY %2$s; END IF; END")
            .formatted(table, identity);
    return "DO " + Names.literal(body) + ";";
  }

  private void add(String step, String reverse) {
    steps.add(step);
    undo.add(reverse);
  }
}
