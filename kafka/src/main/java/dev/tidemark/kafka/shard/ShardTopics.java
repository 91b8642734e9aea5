package dev.tidemark.kafka.shard;

import dev.tidemark.kafka.protocol.send.OpenTransaction;
import dev.tidemark.kafka.topics.TableTopicSet;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.model.table.Capture;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;

/**
 * Keeps the topics that a shard writes to fit for that. The coordinator would do so too, but only
 * after some records were committed under a broker's defaults.
 */
final class ShardTopics implements OpenTransaction.Upkeep {
  private final Topics topics;
  private final TableTopicSet tables;
  private final Supplier<List<Capture>> written;

  /** As last read. In a first copy most commits have a new topic, and would wait for a read. */
  private Map<String, Uuid> owned = Map.of();

  /** {@code written} gives the tables that this owner has written to. */
  ShardTopics(Topics topics, TableTopicSet tables, Supplier<List<Capture>> written) {
    this.topics = topics;
    this.tables = tables;
    this.written = written;
  }

  @Override
  public void recreate() {
    topics.createFixed();
    List<Capture> captures = written.get();
    topics.compaction().expect(captures);
    tables.recreate(captures.stream().map(Capture::placement).toList());
  }

  @Override
  public void mend(Set<String> names) {
    if (topics.areUnvetted(names, () -> ownedWith(names))
        && topics.areUnvetted(names, tables::ownedTopics)) {
      topics.compaction().expect(written.get());
      tables.review();
    }
  }

  @Override
  public Optional<String> refusal(String topic) {
    return tables.presentRefusal(topic);
  }

  private Map<String, Uuid> ownedWith(Set<String> names) {
    if (!owned.keySet().containsAll(names)) {
      owned = tables.ownedTopics();
    }
    return owned;
  }
}
