package dev.tidemark.source.postgres.standby;

import dev.tidemark.failure.Polling;
import dev.tidemark.source.SourceAdmin.Problem;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.PostgresUrl;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Says what a standby lacks. It may not write a stamp, so it goes by positions in the log. No
 * problem is fatal, as the primary can serve every read.
 */
record StandbyCheck(PostgresUrl url, Database primary, Names names) {
  private static final Duration NAP = Duration.ofMillis(20);
  private static final int PAGE_BYTES = 8192;

  List<Problem> problems() {
    try (Database standby = Database.openAny(url, names.application("check"))) {
      standby.setSilenceMillis(StandbyConnection.BRIEF_SILENCE_MILLIS);
      return problems(standby);
    } catch (SourceException e) {
      return unusable(
          String.valueOf(e.getMessage()),
          "check its URL, that it runs with hot_standby = on, and that its pg_hba.conf admits this role");
    }
  }

  private List<Problem> problems(Database standby) {
    if (!standby.identity().equals(primary.identity())) {
      return unusable(
          "it is another database than source.url names",
          "name the same database on a physical standby of the primary");
    }
    if (!standby.isStandby()) {
      return unusable(PrimaryStamp.PROMOTED, "make it follow the primary, or take it off the list");
    }
    if (standby.test("SELECT pg_is_wal_replay_paused()")) {
      return unusable("its replay is paused", "run SELECT pg_wal_replay_resume() on it");
    }
    if (!standby.text("SHOW recovery_min_apply_delay").equals("0")) {
      return unusable("it delays its replay", "set recovery_min_apply_delay = 0 on it");
    }
    if (!follows(standby)) {
      return unusable(
          PrimaryStamp.BEHIND, "see its log, and its row in the primary's pg_stat_replication");
    }
    if (!standby.test("SELECT current_setting('hot_standby_feedback')::boolean")) {
      return List.of(
          Problem.note(
              about(
                  "has hot_standby_feedback off, so long reads must give way to replay, and end up on the primary"),
              "set hot_standby_feedback = on there"));
    }
    return List.of();
  }

  /** Whether it soon reaches where the primary is now, without passing the primary. */
  private boolean follows(Database standby) {
    long flushed = flushed();
    // A flush that ends with a page may end inside a record, which replay cannot reach yet.
    long wanted = flushed % PAGE_BYTES == 0 ? flushed - PAGE_BYTES : flushed;
    LongSupplier replayed = () -> standby.number("SELECT pg_last_wal_replay_lsn() - '0/0'");
    return Polling.until(PrimaryStamp.PATIENCE, NAP, () -> replayed.getAsLong() >= wanted)
        && replayed.getAsLong() <= flushed();
  }

  private long flushed() {
    return primary.number("SELECT pg_current_wal_flush_lsn() - '0/0'");
  }

  private List<Problem> unusable(String reason, String remedy) {
    return List.of(new Problem(about("cannot be read: " + reason), remedy, false));
  }

  private String about(String text) {
    return url.address() + " in source.replicas " + text;
  }
}
