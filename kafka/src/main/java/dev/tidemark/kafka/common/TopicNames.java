package dev.tidemark.kafka.common;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** The names of a pipeline's own topics. The config names those of its tables. */
public record TopicNames(String pipeline) {

  public String of(Topic topic) {
    return pipeline + "." + topic.suffix();
  }

  public TopicPartition partition(Topic topic, int shard) {
    return new TopicPartition(of(topic), shard);
  }

  public String internal(String suffix) {
    return pipeline + "._" + suffix;
  }

  /** Further partitions for staged chunks. It is made for the first large copy. */
  public String chunks() {
    return internal("chunks");
  }

  /** It is made when it is first needed. */
  public String blobs() {
    return internal("blobs");
  }

  public String runs() {
    return internal("runs");
  }

  public String transactionalId(int shard) {
    return internal("shard-" + shard);
  }

  /** The topics that hold no table. Another with the same prefix is someone else's. */
  public List<String> fixed() {
    return Stream.of(
            Arrays.stream(Topic.values()).map(this::of), expiring().stream(), Stream.of(blobs()))
        .flatMap(names -> names)
        .toList();
  }

  /** The fixed topics that need not be durable by their own settings. */
  public List<String> expiring() {
    return Stream.of("lead", "beats", "mail", "runs", "chunks").map(this::internal).toList();
  }

  public boolean isFixed(String topic) {
    return fixed().contains(topic);
  }
}
