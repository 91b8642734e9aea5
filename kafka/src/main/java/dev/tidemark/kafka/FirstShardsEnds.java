package dev.tidemark.kafka;

import dev.tidemark.kafka.common.Topic;
import dev.tidemark.kafka.topics.Topics;
import dev.tidemark.recovery.RestoreWitness.Ends;
import java.util.function.Supplier;

/** Asks Kafka how far the shard has come that every pipeline has. */
public record FirstShardsEnds(Pipeline pipeline) implements Supplier<Ends> {
  @Override
  public Ends get() {
    return new Ends(end(Topic.JOURNAL), end(Topic.PROGRESS));
  }

  private long end(Topic topic) {
    Topics topics = pipeline.topics();
    return topics.extent(topics.names().partition(topic, 0)).end();
  }
}
