package dev.tidemark.mirror;

import dev.tidemark.client.Blobs;
import dev.tidemark.client.Subscription;
import java.time.Duration;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.RetriableException;

/**
 * Runs a mirror: it connects, waits for its turn, and starts again from the target after a fault.
 */
public final class Mirror {
  /** The advisory lock of the mirror whose turn it is. It spells "tidemirr". */
  static final long LOCK = 0x746964656d697272L;

  private static final Duration REST = Duration.ofSeconds(1);
  private static final Duration SILENCE = Duration.ofMinutes(1);

  /**
   * A mirror that is frozen or cut off loses its connection, and with it its turn. A lock that it
   * waits for would hold up every later reader, so it soon gives up and tries again.
   */
  private static final String LIMITS =
      """
      SET idle_in_transaction_session_timeout = %d; SET lock_timeout = '3s'
      """
          .formatted(SILENCE.toMillis());

  private final MirrorOptions options;
  private final Consumer<String> log;
  private final FirstLoads loads = new FirstLoads();
  private volatile MirrorProgress progress = MirrorProgress.NONE;
  private String lastComplaint = "";

  /** {@code log} is given a sentence for each thing that an operator should know. */
  public Mirror(MirrorOptions options, Consumer<String> log) {
    this.options = options;
    this.log = log;
  }

  /** For any thread. */
  public MirrorProgress progress() {
    return progress;
  }

  /** Ends only by an exception, for something that waiting would not mend. */
  public void run() throws InterruptedException {
    while (true) {
      try (Database database = new Database(options.target())) {
        database.run(LIMITS);
        refuseAnUnfitTarget(database);
        database.commit();
        // Nothing is made in the target for a pipeline that does not exist.
        Subscription.to(options.pipeline(), options.kafka()).open().close();
        try (Blobs blobs = Blobs.of(options.pipeline(), options.kafka())) {
          follow(database, blobs);
        }
      } catch (MirrorException e) {
        if (e.endsTheConnection() || e.isOverALock()) {
          rest("Waiting for the target: " + e.getMessage());
        } else if (!loads.giveUp()) {
          throw e;
        }
      } catch (RetriableException e) {
        rest("Waiting for Kafka: " + e.getMessage());
      }
    }
  }

  private void refuseTheSource(Database database) {
    if (database.holds(
        "EXISTS (SELECT FROM pg_catalog.pg_namespace WHERE nspname::text = ?)",
        options.sourceSchema())) {
      throw new MirrorException(
          "%s has the schema %s, so it is the pipeline's source or a copy of it; use another database"
              .formatted(options.target(), options.sourceSchema()));
    }
  }

  private void refuseAnUnfitTarget(Database database) {
    refuseTheSource(database);
    if (database.holds("current_setting('server_encoding') <> 'UTF8'")) {
      throw new MirrorException("the target's encoding must be UTF8, which can hold any value");
    }
    new Records(database).exist(options.pipeline());
  }

  /** Returns if the target's tables have to be looked at afresh. */
  private void follow(Database database, Blobs blobs) throws InterruptedException {
    awaitTurn(database);
    refuseAnUnfitTarget(database);
    Records records = new Records(database);
    if (!records.exist(options.pipeline())) {
      records.create(options.pipeline());
    }
    Workshop shop =
        new Workshop(
            database, records, new Types(database), new CopyWriter(database, blobs::copy), loads);
    Applier applier = new Applier(options, shop, log);
    try (ParcelReader reader =
        new ParcelReader(options, applier.partitions(), records.bookmark(), log)) {
      progress = progress.withActive(true);
      long changes = 0;
      while (true) {
        Parcel parcel = reader.next().orElse(null);
        if (parcel == null) {
          applier.showLife();
          continue;
        }
        // The source has no such schema until the first node has set it up. Asking only at a
        // transaction's ends lets one COPY take all its parcels.
        if (changes == 0 || parcel.bookmark() != null) {
          refuseTheSource(database);
        }
        if (!applier.apply(parcel)) {
          return;
        }
        changes += parcel.changes().size();
        if (parcel.bookmark() != null) {
          progress = progress.after(changes, parcel.cut(), applier.statuses());
          changes = 0;
          lastComplaint = "";
        }
      }
    }
  }

  /** The lock goes with the connection, so a mirror that has lost it can commit nothing more. */
  private void awaitTurn(Database database) throws InterruptedException {

    // The statement of a mirror that was killed would otherwise run to its end. Not every system
    // has it.
    database.attempt(() -> database.run("SET client_connection_check_interval = '1s'"));
    StalledCopy stalled = new StalledCopy(database, SILENCE);
    while (!database.holds("pg_try_advisory_lock(?)", LOCK)) {
      stalled.endIfOverdue();
      database.commit();
      rest("Another mirror is writing to the target. This one takes over when that stops.");
    }
  }

  private void rest(String sentence) throws InterruptedException {
    progress = progress.withActive(false);
    if (!sentence.equals(lastComplaint)) {
      log.accept(sentence);
    }
    lastComplaint = sentence;
    Thread.sleep(REST);
  }
}
