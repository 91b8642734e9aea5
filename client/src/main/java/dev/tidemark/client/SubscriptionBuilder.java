package dev.tidemark.client;

import java.util.Collection;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a {@link Subscription} reads, and from where. */
public final class SubscriptionBuilder {
  private final String pipeline;
  private final Map<String, Object> kafka;
  private Set<String> tables = Set.of();
  private Selection.Mode mode = Selection.Mode.ROWS;
  private @Nullable Bookmark bookmark;
  private boolean readsAhead;

  SubscriptionBuilder(String pipeline, Map<String, ?> kafka) {
    this.pipeline = pipeline;
    this.kafka = Map.copyOf(kafka);
  }

  /** Names as {@code schema.table}. With none, it reads every table, later ones too. */
  public SubscriptionBuilder tables(Collection<String> names) {
    tables = Set.copyOf(names);
    return this;
  }

  /**
   * Delivers the rows that tables have had, also those of tables that are long gone, so that a
   * consumer can keep what the source drops. A truncate's {@link Change#origin} says what becomes
   * of the lane's rows, and {@link Change.Op#LIVE} when a new copy has replaced them. From a
   * bookmark of rows, the history begins there.
   */
  public SubscriptionBuilder history() {
    mode = Selection.Mode.HISTORY;
    return this;
  }

  /**
   * Delivers each change that the source made since its table's capture began, also during a copy.
   * Copied rows and corrections are left out, so the changes do not add up to the table.
   */
  public SubscriptionBuilder events() {
    mode = Selection.Mode.EVENTS;
    return this;
  }

  /**
   * As {@link #events}, but with no bookmark all tables begin above one position: the furthest that
   * any of them had reached at {@link #open}.
   */
  public SubscriptionBuilder eventsFromNow() {
    mode = Selection.Mode.EVENTS_FROM_NOW;
    return this;
  }

  /** Goes on after the last change that was delivered before the bookmark was taken. */
  public SubscriptionBuilder resumeFrom(Bookmark saved) {
    bookmark = saved;
    return this;
  }

  /**
   * While it is behind, fetches on a second thread, which takes about two fifths of the work for
   * json records off the caller's (journal/mirror.md). It is off by default, as it may hold 32 MB
   * more, and gains nothing for a consumer that is slower than the subscription.
   */
  public SubscriptionBuilder readAhead() {
    readsAhead = true;
    return this;
  }

  /** Connects to Kafka. The pipeline must have been started once. */
  public Subscription open() {
    Topics topics = new KafkaTopics(pipeline, kafka);
    return open(readsAhead ? new ReadAhead(topics) : topics);
  }

  Subscription open(Topics topics) {
    try {
      return new Subscription(pipeline, topics, new Selection(tables, mode), bookmark);
    } catch (RuntimeException e) {
      topics.close();
      throw e;
    }
  }
}
