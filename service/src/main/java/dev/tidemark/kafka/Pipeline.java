package dev.tidemark.kafka;

import dev.tidemark.journal.Catalog;
import dev.tidemark.journal.JournalWriter;
import dev.tidemark.output.Emitted;
import dev.tidemark.progress.ProgressView;
import dev.tidemark.shard.ShardLog;
import dev.tidemark.staging.StagingWriter;
import dev.tidemark.table.Placement;
import dev.tidemark.table.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One process's access to a pipeline's topics. Safe to share between threads. Opening it connects
 * to nothing; clients start when first needed. Failures are {@link PipelineException}s.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class Pipeline implements AutoCloseable {
  private final KafkaOptions options;

  private Pipeline(KafkaOptions options) {
    this.options = options;
  }

  public static Pipeline open(KafkaOptions options) {
    return new Pipeline(options);
  }

  public String name() {
    return options.name();
  }

  /** Creates the topics that belong to no table, unless they exist. Nodes may race to do so. */
  public void create() {
    throw pending();
  }

  /** Whether {@link #create} has ever finished. */
  public boolean exists() {
    throw pending();
  }

  /** As fixed when the pipeline was created. */
  public int shards() {
    throw pending();
  }

  public Catalog catalog() {
    throw pending();
  }

  public JournalWriter journalWriter() {
    throw pending();
  }

  /** Fences the shard's earlier owners. */
  public ShardLog openShard(int shard, String node) {
    throw pending();
  }

  public StagingWriter stagingWriter() {
    throw pending();
  }

  /** The first call waits until the view holds all that was committed before it. */
  public ProgressView progress() {
    throw pending();
  }

  /** The topic for a table that has no placement yet. */
  public String topicFor(TableName table) {
    throw pending();
  }

  /** Whether {@link #topicFor} gives one topic for all tables. */
  public boolean sharedTopics() {
    return options.sharedTopics();
  }

  /** Creates those of the tables' topics that are missing. */
  public void createTopics(List<Placement> placements) {
    throw pending();
  }

  /**
   * Creates {@code <name>._<suffix>} unless it exists, replicated like the rest, and returns its
   * name. {@link #destroy} removes it.
   */
  String createInternal(String suffix, int partitions, Map<String, String> settings) {
    throw pending();
  }

  public Emitted emitted() {
    throw pending();
  }

  /** A fresh copy of what any client needs to connect. */
  public Map<String, Object> clientProperties() {
    Map<String, Object> properties = new HashMap<>(options.properties());
    properties.put("bootstrap.servers", options.bootstrap());
    return properties;
  }

  /** Lists the pipeline's topics, and deletes them if {@code remove} is set. */
  public List<String> destroy(boolean remove) {
    throw pending();
  }

  /** Changes nothing. Throws if Kafka cannot be reached. */
  public List<Problem> check() {
    throw pending();
  }

  @Override
  public void close() {}

  private static PipelineException pending() {
    return new PipelineException("the Kafka adapters are not built yet");
  }
}
