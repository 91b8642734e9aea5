package dev.tidemark.source.postgres.standby;

import static java.util.stream.Collectors.joining;

import dev.tidemark.model.mark.Token;
import dev.tidemark.model.table.Shape;
import dev.tidemark.source.SourceException;
import dev.tidemark.source.SourceOptions;
import dev.tidemark.source.postgres.connection.Database;
import dev.tidemark.source.postgres.connection.Names;
import dev.tidemark.source.postgres.connection.PostgresUrl;
import dev.tidemark.source.postgres.connection.Watchdog;
import dev.tidemark.source.postgres.read.Clearance;
import dev.tidemark.source.postgres.read.Copier;
import dev.tidemark.source.postgres.read.PostgresSnapshot;
import dev.tidemark.source.postgres.read.Renewals;
import dev.tidemark.source.postgres.read.Snapshots;
import dev.tidemark.source.postgres.read.WholeTables;
import java.util.HashSet;

/** One connection to a standby, which begins snapshots and finds their tokens. */
final class StandbyConnection implements AutoCloseable {
  /** A frozen standby accepts every request. Outside a read, each is answered in a moment. */
  static final int BRIEF_SILENCE_MILLIS = 3_000;

  private static final int READ_SILENCE_MILLIS = 30_000;

  /** A standby takes subtransactions for running transactions, and the token must fit a mark. */
  private static final int MOST_NEWLY_RUNNING = 5_000;

  /**
   * The last probe is unsure if replay has gone far since the one before. So all go in one message,
   * and the first does the slow work of catching up from the primary's token.
   */
  private static final String CATCH_UP =
      """
      BEGIN; SET @name@.asked_below = '%d'; SET @name@.unended = '{%s}';
      SELECT @name@.probe(); SELECT @name@.probe(); COMMIT;
      """;

  private static final String PROBE = "SELECT set_config('@name@.token', @name@.probe(), true)";

  /** A snapshot's own token is wrong on a standby. */
  record Begun(PostgresSnapshot snapshot, Token token) {}

  private final Database database;
  private final Names names;
  private final Watchdog watchdog;
  private final Snapshots snapshots;

  StandbyConnection(PostgresUrl url, Names names, String owner, SourceOptions options) {
    this.names = names;
    database = Database.openAny(url, names.application(owner));
    watchdog = new Watchdog(database, names, () -> Database.openAny(url, names.application(owner)));
    snapshots =
        database.orClose(() ->
            new Snapshots(
                database,
                new Copier(database, watchdog, options),
                names,
                options,
                new HashSet<>(),
                Renewals.none()));
  }

  /** Begins a read that sees every commit from before the stamp. */
  Begun begin(Shape shape, Clearance clearance, PrimaryStamp stamp) {
    await(stamp);
    watchdog.ensure();
    Token seed = stamp.token();
    String catchUp =
        names
            .sql(CATCH_UP)
            .formatted(
                seed.end(), seed.running().stream().map(String::valueOf).collect(joining(",")));
    long deadlineNanos = System.nanoTime() + PrimaryStamp.PATIENCE.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      PostgresSnapshot snapshot = snapshots.begin(shape, clearance, catchUp, names.sql(PROBE));
      String text = database.text(names.sql("SELECT current_setting('@name@.token')"));
      Token token = text.isEmpty() ? null : Snapshots.parseToken(text);
      if (token != null && token.running().size() <= seed.running().size() + MOST_NEWLY_RUNNING) {
        database.setSilenceMillis(READ_SILENCE_MILLIS);
        return new Begun(snapshot, token);
      }
      snapshot.close();
      if (!database.isStandby()) {
        throw new SourceException(PrimaryStamp.PROMOTED);
      }
    }
    throw new SourceException("its replay never rests long enough to tell what a read sees");
  }

  WholeTables wholeTables() {
    return new WholeTables(database, snapshots.copier(), names, snapshots.options());
  }

  void await(PrimaryStamp stamp) {
    database.setSilenceMillis(BRIEF_SILENCE_MILLIS);
    stamp.await(database);
  }

  @Override
  public void close() {
    database.close();
  }
}
