package dev.tidemark.kafka.protocol.connection;

import dev.tidemark.kafka.common.PipelineException;
import java.util.Comparator;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;
import org.jspecify.annotations.Nullable;

/**
 * The retries of one operation on a {@link BrokerClient}: which errors pass, how long, and how
 * often.
 */
public final class Retries {
  /** Longer than it takes the news of a fresh topic to reach every broker. */
  private static final long MISSING_MILLIS = 2_000;

  private static final long MAX_PAUSE_MILLIS = 200;

  private final BrokerClient brokerClient;
  private final String what;
  private final long patienceMillis;
  private long startMillis = Time.SYSTEM.hiResClockMs();
  private @Nullable Runnable recreate;

  Retries(BrokerClient brokerClient, String what, long patienceMillis) {
    this.brokerClient = brokerClient;
    this.what = what;
    this.patienceMillis = patienceMillis;
  }

  /** Has this run, once, if a topic stays unknown. */
  public Retries ifTopicIsMissing(Runnable action) {
    recreate = action;
    return this;
  }

  /** Starts the clock anew, as part of the operation has succeeded. */
  public void progressed() {
    startMillis = Time.SYSTEM.hiResClockMs();
  }

  /** Returns when it is time to try again, or throws. */
  public void failed(Errors error) {
    long waitedMillis = requirePatience(error);
    Runnable action = recreate;
    if (error == Errors.UNKNOWN_TOPIC_OR_PARTITION
        && waitedMillis > MISSING_MILLIS
        && action != null) {
      recreate = null;
      action.run();
    }
    // The pause grows with the wait, so it adds a quarter at most to the time that a commit takes.
    brokerClient.pause(Math.clamp(waitedMillis / 4, 1, MAX_PAUSE_MILLIS));
    if (error != Errors.CONCURRENT_TRANSACTIONS) {
      brokerClient.refresh();
    }
  }

  /** Throws as {@link #failed} does, and otherwise returns at once, with the time so far. */
  public long requirePatience(Errors error) {
    long waitedMillis = Time.SYSTEM.hiResClockMs() - startMillis;
    if (!passes(error) || waitedMillis > patienceMillis) {
      throw fatal(error);
    }
    return waitedMillis;
  }

  /** When one partition of a request is refused, the others say that they were not attempted. */
  public static Errors cause(@Nullable AbstractResponse response) {
    return response == null
        ? Errors.NETWORK_EXCEPTION
        : response.errorCounts().keySet().stream()
            .filter(error -> error != Errors.NONE)
            .min(Comparator.comparing(error -> error == Errors.OPERATION_NOT_ATTEMPTED))
            .orElse(Errors.NONE);
  }

  static boolean passes(Errors error) {
    return error.exception() instanceof RetriableException;
  }

  public PipelineException fatal(Errors error) {
    String cause =
        switch (error) {
          case PRODUCER_FENCED, INVALID_PRODUCER_EPOCH -> "another node has taken the shard";
          case NETWORK_EXCEPTION -> "Kafka does not answer";
          case THROTTLING_QUOTA_EXCEEDED -> "this Kafka user is over its quota; raise the quota";
          default -> error.name() + ": " + error.message();
        };
    return new PipelineException("cannot " + what + ": " + cause, error.exception());
  }
}
