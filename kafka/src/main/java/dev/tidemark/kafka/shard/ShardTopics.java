package dev.tidemark.kafka.shard;

import dev.tidemark.kafka.protocol.send.OpenTransaction;
import dev.tidemark.kafka.topics.TableTopicSet;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.model.table.Capture;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Keeps the topics that a shard writes to fit for that. The coordinator would do so too, but only
 * after some records were committed under a broker's defaults.
 *
 * @param written gives the tables that this owner has written to
 */
record ShardTopics(Topics topics, TableTopicSet tables, Supplier<List<Capture>> written)
    implements OpenTransaction.Upkeep {

  @Override
  public void recreate() {
    topics.createFixed();
    List<Capture> captures = written.get();
    topics.compaction().expect(captures);
    tables.recreate(captures.stream().map(Capture::placement).toList());
  }

  @Override
  public void mend(Set<String> names) {
    if (topics.areUnvetted(names, tables::ownedTopics)) {
      topics.compaction().expect(written.get());
      tables.review();
    }
  }

  @Override
  public Optional<String> refusal(String topic) {
    return tables.presentRefusal(topic);
  }
}
