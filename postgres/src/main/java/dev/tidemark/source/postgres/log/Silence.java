package dev.tidemark.source.postgres.log;

import dev.tidemark.source.SourceException;
import dev.tidemark.source.postgres.connection.Backend;
import dev.tidemark.source.postgres.connection.Database;
import java.util.function.Supplier;

/**
 * Judges a WAL sender that answers no ping. It may be working through a huge transaction, for any
 * length of time, and its successor would have to begin that again. Or the connection may be dead,
 * which TCP can take minutes to say. So the server is asked, over a connection of its own.
 */
final class Silence {
  private static final int FIRST_QUESTION_MILLIS = 5_000;
  private static final int NEXT_QUESTION_MILLIS = 2_000;

  private final Backend sender;

  /** Counts only time that was spent listening, so a pause of this process is no silence. */
  private long silentMillis;

  private long askAtMillis = FIRST_QUESTION_MILLIS;
  private long explainedMillis;
  private boolean hopeless;

  Silence(Database replication, Supplier<Database> connect) {
    sender = new Backend(replication, connect);
  }

  void broken() {
    silentMillis = 0;
    askAtMillis = FIRST_QUESTION_MILLIS;
    explainedMillis = 0;
    hopeless = false;
  }

  /** Throws if there is no point in waiting any longer. */
  void lasted(int millis) {
    silentMillis += millis;
    if (silentMillis < askAtMillis) {
      return;
    }
    if (hopeless) {
      throw new SourceException("PostgreSQL has stopped answering the relay");
    }
    hopeless = !mayBeAtWork();
    // One that has only just finished its work needs a moment to be heard.
    askAtMillis = silentMillis + (hopeless ? NEXT_QUESTION_MILLIS / 4 : NEXT_QUESTION_MILLIS);
  }

  private boolean mayBeAtWork() {
    long askedNanos = System.nanoTime();
    try {
      boolean atWork = sender.isAtWork();
      explainedMillis = silentMillis;
      return atWork;
    } catch (SourceException unanswered) {
      silentMillis += (System.nanoTime() - askedNanos) / 1_000_000;
      return unanswered.isCrowded() || silentMillis - explainedMillis < Database.SILENCE_MILLIS;
    }
  }
}
