package dev.tidemark.source.postgres.setup;

import static dev.tidemark.source.FailoverReadiness.Outcome.LOSES_EVENTS;
import static dev.tidemark.source.FailoverReadiness.Outcome.LOSSLESS;
import static dev.tidemark.source.FailoverReadiness.Outcome.UNKNOWN;

import dev.tidemark.source.FailoverReadiness;
import dev.tidemark.source.Source;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.PostgresUrl;
import dev.tidemark.source.postgres.connection.PrimaryFinder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Finds out whether a promotion would lose events. It would not if the standby has a copy of the
 * slot, and if the primary holds each commit back from the relay until that standby has it.
 *
 * @param awaitedSlots the primary's {@code synchronized_standby_slots}
 * @param others the hosts of {@code source.url} besides the primary
 */
public record FailoverCheck(
    PrimaryFinder finder,
    Names names,
    boolean syncsSlots,
    boolean hasStandbys,
    List<String> awaitedSlots,
    List<PostgresUrl> others) {

  private static final String AWAITED =
      """
      SELECT lower(btrim(name, ' "')) AS name
      FROM string_to_table(current_setting('synchronized_standby_slots', true), ',') name
      """;

  private static final String SLOT = "FROM pg_replication_slots WHERE slot_name = ?";
  private static final String SYNCS = "SELECT current_setting('sync_replication_slots')::boolean";

  /** Takes what it needs from the primary. The slower questions to standbys come later. */
  public static FailoverCheck of(Database primary, PrimaryFinder finder, Names names) {
    return new FailoverCheck(
        finder,
        names,
        syncsSlots(primary),
        primary.test(
            """
            SELECT slot_type = 'physical' FROM pg_replication_slots UNION ALL
            SELECT pid NOT IN (SELECT active_pid FROM pg_replication_slots WHERE active)
              AND NOT starts_with(application_name, 'tidemark_') FROM pg_stat_replication
            """),
        primary.texts(AWAITED),
        finder.othersThan(primary));
  }

  /** Whether the server can keep a copy of a slot on its standbys. */
  public static boolean syncsSlots(Database database) {
    return database.number("SHOW server_version_num") >= 170_000;
  }

  /** What stalls the relay, and the readiness as a note. It changes nothing. */
  public List<Problem> problems(Database primary) {
    List<Problem> problems = new ArrayList<>(stalls(primary));
    readiness(Source.COMMAND)
        .ifPresent(found -> problems.add(Problem.note(found.sentence(), found.remedy())));
    return problems;
  }

  /** PostgreSQL sends a failover slot nothing that a listed standby has not received. */
  private static List<Problem> stalls(Database primary) {
    return primary.query(
        "SELECT name FROM (%s) awaited WHERE name NOT IN (SELECT slot_name FROM pg_replication_slots WHERE active)"
            .formatted(AWAITED),
        row ->
            new Problem(
                "all output waits for the standby of the slot %s, which is not connected"
                    .formatted(row.getString(1)),
                "start that standby, or take its slot out of synchronized_standby_slots"));
  }

  /** The worst readiness among the standbys; empty if the source has none. It changes nothing. */
  public Optional<FailoverReadiness> readiness(String owner) {
    if (others.isEmpty() && !hasStandbys) {
      return Optional.empty();
    }
    if (others.isEmpty() && !syncsSlots) {
      return Optional.of(tooOld());
    }
    if (others.isEmpty()) {
      return Optional.of(
          awaitedSlots.isEmpty()
              ? notAwaited("its standbys")
              : new FailoverReadiness(
                  UNKNOWN,
                  "source.url names no standby that could be asked",
                  "list every host that may be promoted in source.url, and see that the"
                      + " administrator who ran the set-up script has pg_monitor"));
    }
    return others.stream()
        .map(server -> ask(server, names.application(owner)))
        .max(Comparator.comparing(FailoverReadiness::outcome));
  }

  /**
   * A standby's new copy lasts only once the primary's slot has passed its {@code catalog_xmin}.
   * Beside writes that always overlap, only a change of the catalog moves that.
   */
  public void helpCopiesAlong(Database primary) {
    if (syncsSlots && hasStandbys) {
      primary.execute(names.sql("SELECT @name@.touch_catalog()"));
    }
  }

  /**
   * A former primary keeps its own slot when it becomes a standby, and that stands in the way of
   * the copy.
   */
  public void dropFormerSlots(String owner) {
    for (PostgresUrl server : syncsSlots ? others : List.<PostgresUrl>of()) {
      try (Database standby = Database.openAny(server, names.application(owner))) {
        if (standby.isStandby() && standby.test(SYNCS)) {
          standby.find(
              "SELECT pg_drop_replication_slot(slot_name) "
                  + SLOT
                  + " AND NOT synced AND NOT active",
              names.object());
        }
      } catch (SourceException e) {
        // The readiness stays as it is, so the caller comes again.
      }
    }
  }

  private FailoverReadiness ask(PostgresUrl server, String application) {
    String address = server.address();
    try (Database standby = Database.openAny(server, application)) {
      if (!standby.isStandby()) {
        return new FailoverReadiness(
            LOSES_EVENTS,
            address + (finder.notice(standby) ? " is a second primary" : " is a former primary"),
            "stop the older primary, or make it a standby");
      }
      if (!syncsSlots) {
        return tooOld();
      }
      if (!standby.test(
          "SELECT synced AND NOT temporary AND invalidation_reason IS NULL " + SLOT,
          names.object())) {
        return new FailoverReadiness(
            LOSES_EVENTS,
            "%s has no usable copy of the slot %s".formatted(address, names.object()),
            standby.test(SYNCS)
                ? "let the nodes run for a minute; the standby needs hot_standby_feedback,"
                    + " primary_slot_name, and a dbname in primary_conninfo"
                : "set sync_replication_slots = on and hot_standby_feedback = on there");
      }
      return awaitedSlots.contains(standby.text("SHOW primary_slot_name"))
          ? judgeCopy(standby, address)
          : notAwaited(address);
    } catch (SourceException e) {
      return new FailoverReadiness(
          UNKNOWN, String.valueOf(e.getMessage()), "start it, or take it out of source.url");
    }
  }

  /** After a promotion, {@link SlotFloor#adoptSlot} refuses a copy that has no saved snapshot. */
  private FailoverReadiness judgeCopy(Database standby, String address) {
    if (!standby.test(names.sql("SELECT to_regproc('@name@.has_saved_snapshot') IS NOT NULL"))) {
      return new FailoverReadiness(
          UNKNOWN,
          address + " lacks this release's set-up",
          "run the set-up script on the primary");
    }
    Optional<String> saved =
        standby.find(
            names.sql(
                "SELECT @name@.has_saved_snapshot((restart_lsn - '0/0')::bigint)::text " + SLOT),
            names.object());
    if (saved.isEmpty()) {
      return new FailoverReadiness(
          LOSES_EVENTS,
          "Tidemark may not look whether the slot's copy on %s is ready".formatted(address),
          "grant pg_monitor to the administrator who ran the set-up script");
    }
    return Boolean.parseBoolean(saved.get())
        ? new FailoverReadiness(
            LOSSLESS, "every standby in source.url has a copy of the slot", "none is needed")
        : new FailoverReadiness(
            LOSES_EVENTS,
            "the slot's copy on %s is too new to be used".formatted(address),
            "let the nodes run for a minute, and let long transactions end");
  }

  private FailoverReadiness tooOld() {
    return new FailoverReadiness(
        UNKNOWN,
        "PostgreSQL copies slots to standbys only from version 17",
        "upgrade, or have your cluster manager copy the slot " + names.object());
  }

  private static FailoverReadiness notAwaited(String standby) {
    return new FailoverReadiness(
        LOSES_EVENTS,
        "the primary sends Tidemark commits without waiting for " + standby,
        "list the standbys' slots in the primary's synchronized_standby_slots");
  }
}
