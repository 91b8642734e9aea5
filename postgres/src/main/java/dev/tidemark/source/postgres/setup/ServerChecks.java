package dev.tidemark.source.postgres.setup;

import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.LogText;
import dev.tidemark.source.postgres.connection.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Looks for server settings and missing rights that make capture impossible or unsafe. */
public record ServerChecks(Database database, Names names, SourceOptions options, String role) {
  private static final String SECRET_READERS = "secret_readers";

  /** Before these releases, adding a table to a publication could lose its changes. */
  private static final Map<Long, Long> FIRST_SAFE_MINOR =
      Map.of(14L, 18L, 15L, 13L, 16L, 9L, 17L, 5L);

  /** Throws if any problem is fatal. */
  public void enforce() {
    List<String> reasons =
        problems().stream().filter(Problem::fatal).map(Problem::sentence).toList();
    if (!reasons.isEmpty()) {
      throw new SourceException(String.join(". Also, ", reasons));
    }
  }

  public List<Problem> problems() {
    List<Problem> problems = new ArrayList<>();
    version(setting("server_version_num")).ifPresent(problems::add);
    if (!setting("wal_level").equals("logical")) {
      problems.add(
          new Problem(
                  "wal_level is " + setting("wal_level"),
                  "run ALTER SYSTEM SET wal_level = logical, and restart PostgreSQL; on a managed service, turn on"
                      + " its setting instead, such as rds.logical_replication or cloudsql.logical_decoding",
                  true)
              .fixedByScript());
    }
    if (!mayReplicate()) {
      problems.add(
          new Problem(role + " may not read the log", "run " + replication(true), true)
              .fixedByScript());
    }
    if (database.test("SELECT current_setting('event_triggers', true) = 'off'")) {
      problems.add(
          new Problem("event_triggers is off", "run ALTER SYSTEM RESET event_triggers", true));
    }
    // Only some roles may see this setting. The others learn of it when the slot is created.
    if (database.test(
        "SELECT setting !~ 'pgoutput' FROM pg_settings WHERE name = 'output_plugin_libraries'")) {
      problems.add(
          new Problem("output_plugin_libraries does not allow pgoutput", "add it there", true));
    }
    roleLimit().problem().map(Problem::fixedByScript).ifPresent(problems::add);
    slots(problems);
    encoding(problems);
    risks(problems);
    forgers(problems);
    problems.addAll(otherReaders());
    return problems;
  }

  boolean mayReplicate() {
    return database.test(
        """
        SELECT rolsuper OR rolreplication FROM pg_roles WHERE rolname = current_user
        UNION ALL
        SELECT pg_has_role(oid, 'USAGE') FROM pg_roles WHERE rolname = 'rds_replication'
        """);
  }

  /** The statement that gives or takes the right to read the log. RDS has a role for that. */
  String replication(boolean allowed) {
    String quoted = Names.quote(role);
    if (database.test("SELECT to_regrole('rds_replication') IS NOT NULL")) {
      return (allowed ? "GRANT rds_replication TO " : "REVOKE rds_replication FROM ") + quoted;
    }
    return "ALTER ROLE " + quoted + (allowed ? " REPLICATION" : " NOREPLICATION");
  }

  RoleLimit roleLimit() {
    return new RoleLimit(database, names, options, role);
  }

  String setting(String name) {
    return database.text("SELECT current_setting(?)", name);
  }

  public static Optional<Problem> version(String number) {
    long major = Long.parseLong(number) / 10_000;
    long minor = Long.parseLong(number) % 10_000;
    long safe = FIRST_SAFE_MINOR.getOrDefault(major, 0L);
    if (minor == safe && safe > 0) {
      return Optional.of(
          new Problem(
              "PostgreSQL %d.%d can run out of memory when it decodes DDL beside open transactions"
                  .formatted(major, minor),
              "update it to %d.%d or later".formatted(major, safe + 1),
              false));
    }
    return minor >= safe
        ? Optional.empty()
        : Optional.of(
            new Problem(
                "PostgreSQL %d.%d can lose the changes of a table that is added to a publication"
                    .formatted(major, minor),
                "update it to %d.%d or later".formatted(major, safe + 1),
                true));
  }

  private void slots(List<Problem> problems) {
    if (database.test(
        """
        SELECT database IS DISTINCT FROM current_database() OR plugin <> 'pgoutput'
        FROM pg_replication_slots WHERE slot_name = ?
        """,
        names.object())) {
      problems.add(
          new Problem(
              "the replication slot " + names.object() + " serves another database or program",
              "give this pipeline another name",
              true));
    }
    if (database.test(
        """
        SELECT count(*) >= current_setting('max_replication_slots')::int
          AND count(*) FILTER (WHERE slot_name = ?) = 0 FROM pg_replication_slots
        """,
        names.object())) {
      problems.add(
          new Problem(
              "no replication slot is free",
              "drop an unused one, or raise max_replication_slots and restart PostgreSQL",
              true));
    }
    if (database.test(
        """
        SELECT count(*) FILTER (WHERE slot_name <> ?) + 1 = current_setting('max_replication_slots')::int
          AND current_setting('server_version_num')::int >= 150000 AND NOT pg_has_role('pg_read_all_stats', 'USAGE')
          AND EXISTS (SELECT FROM pg_proc WHERE pronamespace = to_regnamespace(?) AND proname = 'decoded_until'
                        AND NOT pg_has_role(proowner, 'pg_read_all_stats', 'USAGE'))
        FROM pg_replication_slots
        """,
        names.object(),
        names.object())) {
      problems.add(
          new Problem(
              "no second replication slot is free, so output would stop if PostgreSQL could not decode two transactions",
              "grant pg_read_all_stats to %s, or leave a slot free".formatted(role),
              false));
    }
    if (database.test(
        """
        SELECT count(*) >= current_setting('max_wal_senders')::int FROM pg_stat_replication
        WHERE NOT starts_with(application_name, ?)
        """,
        names.applicationPrefix())) {
      problems.add(
          new Problem(
              "no WAL sender is free", "raise max_wal_senders and restart PostgreSQL", true));
    }
  }

  private void encoding(List<Problem> problems) {
    String encoding = setting("server_encoding");
    if (encoding.equals("UTF8")) {
      return;
    }
    if (LogText.isMultibyte(database)) {
      problems.add(
          risk(
              "unconvertible_text",
              "the database's encoding is %s, and one character that UTF-8 lacks would cost every table a gap"
                  .formatted(encoding),
              "convert the database to UTF8"));
    }
  }

  String proposedLogCap() {
    return LogCap.measure(database).proposal();
  }

  private void risks(List<Problem> problems) {
    if (setting("max_slot_wal_keep_size").equals("-1")) {
      problems.add(
          risk(
                  "uncapped_slot",
                  "max_slot_wal_keep_size has no limit, so a stopped Tidemark could fill the disk",
                  "run ALTER SYSTEM SET max_slot_wal_keep_size = '"
                      + proposedLogCap()
                      + "' (or what the disk can spare)"
                      + " and SELECT pg_reload_conf(), or set it in a managed service's console")
              .fixedByScript());
    } else {
      long capBytes =
          database.number("SELECT pg_size_bytes(current_setting('max_slot_wal_keep_size'))");
      LogCap.measure(database).noteIfTooSmall(capBytes).ifPresent(problems::add);
    }
    if (database.isPooled()) {
      problems.add(
          risk(
              "pooler",
              "source.url leads to a connection pooler or proxy, such as PgBouncer, and Tidemark needs"
                  + " each of its connections to stay one session of the server",
              "use the server's own host and port"));
    }
    for (HiddenDdl way : HiddenDdl.find(database, names)) {
      problems.add(risk("hidden_ddl", way.cause(), way.remedy()));
    }
    String standbys = setting("synchronous_standby_names").toLowerCase(Locale.ROOT);
    if (standbys.contains("*") || standbys.contains(names.applicationPrefix())) {
      problems.add(
          risk(
              "synchronous_relay",
              "synchronous_standby_names matches Tidemark's relay, so commits could wait for it",
              "list the real standbys there by name"));
    }
  }

  /**
   * Nothing here shows whether a connector has been cured. One that comes after Tidemark's objects
   * gets only a note, as it must not stop a running pipeline.
   */
  List<Problem> otherReaders() {
    boolean first = database.test("SELECT to_regnamespace(?) IS NULL", names.object());
    return OtherReaders.find(database).stream()
        .map(slot ->
            first && slot.surely() && !options.acceptedRisks().contains("debezium")
                ? new Problem(
                    slot.cause(),
                    OtherReaders.CURE + ", and then add \"debezium\" to source.accept_risks",
                    true)
                : Problem.note(slot.cause(), "unless you have done so, " + OtherReaders.CURE))
        .toList();
  }

  /**
   * Superusers and roles that may read the log are trusted, as they could drop the slot anyway.
   * Nodes run beside the others, or a grant to an analyst would stop the pipeline.
   */
  private void forgers(List<Problem> problems) {
    for (String reader : secretReaders(true)) {
      Problem risk =
          risk(
              SECRET_READERS,
              "%s can read Tidemark's secret through pg_read_all_data, and so cause gaps"
                  .formatted(reader),
              "grant it SELECT on your own schemas instead");
      problems.add(new Problem(risk.cause(), risk.remedy(), false, risk.tolerated()));
    }
  }

  /**
   * For log that 0.5.0 or an earlier release has left, which only the secret vouches for. A role
   * that cannot log in counts too, as it may have done so then, or own a function that others call.
   */
  public void requireNoForgers() {
    List<String> readers = secretReaders(false);
    if (!readers.isEmpty() && !options.acceptedRisks().contains(SECRET_READERS)) {
      throw new SourceException(
          "%s can read Tidemark's secret, and so may have forged log that the earlier release has left unread; if you trust that none has, add \"%s\" to source.accept_risks, or else drop the slot %s, which costs a gap"
              .formatted(String.join(", ", readers), SECRET_READERS, names.object()));
    }
  }

  private List<String> secretReaders(boolean onlyLogins) {
    return database.texts(
        """
        SELECT rolname::text FROM pg_roles r
        WHERE (rolcanlogin OR NOT ?) AND NOT rolsuper AND NOT rolreplication
          AND rolname NOT IN (current_user, 'pg_read_all_data')
          AND pg_has_role(r.oid, 'pg_read_all_data', 'MEMBER') AND EXISTS (
            SELECT FROM pg_proc p WHERE proname = 'pg_logical_emit_message'
              AND has_function_privilege(r.oid, p.oid, 'EXECUTE'))
        ORDER BY 1
        """,
        onlyLogins);
  }

  private Problem risk(String name, String cause, String remedy) {
    return options.acceptedRisks().contains(name)
        ? Problem.note(cause + " (accepted)", remedy)
        : new Problem(cause, remedy + ", or add \"" + name + "\" to source.accept_risks", true);
  }
}
