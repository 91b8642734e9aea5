package dev.tidemark.kafka;

import dev.tidemark.bytes.Slice;
import dev.tidemark.cluster.coordinator.tables.TableTopics;
import dev.tidemark.kafka.common.PipelineException;
import dev.tidemark.kafka.topics.TableTopicSet;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.model.table.Capture;
import dev.tidemark.model.table.Placement;
import dev.tidemark.model.table.TableName;
import dev.tidemark.source.Session.Listing;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes tables' topics, and reviews them now and then, on a thread of its own. */
public final class KafkaTableTopics implements TableTopics, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaTableTopics.class);
  private static final long REVIEW_SECONDS = 5;
  private static final int MOST_SKIPPED_REVIEWS = 4;

  private final Pipeline pipeline;
  private final Topics topics;
  private final TableTopicSet tables;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("topics").daemon().factory());
  private final ExecutorService waits =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("leaders").daemon().factory());
  private final AtomicBoolean createdSinceReview = new AtomicBoolean();
  private int skippedReviews;
  private Map<TableName, Long> expectedBytes = Map.of();

  public KafkaTableTopics(Pipeline pipeline) {
    this.pipeline = pipeline;
    topics = pipeline.topics();
    tables = pipeline.tables();
  }

  /** The thread starts only now, so until then there is nothing to close. */
  public void beginReviews() {
    var _ =
        thread.scheduleWithFixedDelay(
            this::review, REVIEW_SECONDS, REVIEW_SECONDS, TimeUnit.SECONDS);
  }

  /**
   * A review of thousands of topics holds up those that wait to be made, so it gives way a little.
   */
  private void review() {
    if (createdSinceReview.getAndSet(false) && ++skippedReviews <= MOST_SKIPPED_REVIEWS) {
      return;
    }
    skippedReviews = 0;
    try {
      tables.review();
      tables.enlargeSomeIndexes();
    } catch (PipelineException e) {
      LOG.debug("The topics were not reviewed", e);
    }
  }

  @Override
  public void expect(List<Listing> listed) {
    expectedBytes = listed.stream().collect(Collectors.toMap(Listing::name, Listing::bytes));
  }

  @Override
  public void expectStarts(List<Capture> captures) {
    topics.compaction().expect(captures);
  }

  @Override
  public CompletableFuture<Void> create(List<Placement> placements) {
    Map<TableName, Long> bytes = expectedBytes;
    createdSinceReview.set(true);
    // The next topics are asked for during the wait, or the brokers would idle between batches.
    return CompletableFuture.supplyAsync(() -> tables.create(placements, bytes), thread)
        .thenAcceptAsync(tables::awaitLeaders, waits);
  }

  @Override
  public void readSchemas(Consumer<Slice> visitor) {
    pipeline.readSchemas(visitor);
  }

  @Override
  public Optional<String> refusal(Placement table) {
    return tables.refusal(table.topic());
  }

  @Override
  public void close() {
    thread.shutdownNow();
    waits.shutdownNow();
  }
}
