package dev.tidemark.kafka.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidemark.model.table.TableName;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * The names of a pipeline's topics. A table's topic has two parts after the pipeline's name, and
 * the first never begins with an underscore, so it cannot be taken for one of the fixed topics.
 * Where two tables' topics would collide, the catalog gives the later one a suffix.
 */
public record TopicNames(String pipeline) {
  private static final int MAX_LENGTH = 249;

  public String of(Topic topic) {
    return pipeline + "." + topic.suffix();
  }

  public TopicPartition partition(Topic topic, int shard) {
    return new TopicPartition(of(topic), shard);
  }

  public String internal(String suffix) {
    return pipeline + "._" + suffix;
  }

  /** Its partitions have one replica each. */
  public String chunks() {
    return internal("chunks");
  }

  public String shared() {
    return pipeline + ".tables";
  }

  public String transactionalId(int shard) {
    return internal("shard-" + shard);
  }

  /** The topics that hold no table. Another with the same prefix is someone else's. */
  public List<String> fixed() {
    return Stream.concat(Arrays.stream(Topic.values()).map(this::of), expiring().stream()).toList();
  }

  /** The fixed topics that need not be durable by their own settings. */
  public List<String> expiring() {
    return Stream.of("lead", "beats", "mail", "runs", "chunks").map(this::internal).toList();
  }

  public boolean isFixed(String topic) {
    return fixed().contains(topic);
  }

  public String of(TableName table) {
    String schema = escape(table.schema()).replaceFirst("^_|^$", "-5F");
    String topic = pipeline + "." + schema + "." + escape(table.table());
    return topic.length() <= MAX_LENGTH ? topic : withSuffix(topic, table, 0);
  }

  /** Kafka refuses two topics that differ only in dots and underscores. */
  public static String asKafkaSees(String topic) {
    return topic.replace('.', '_');
  }

  /** Part of the catalog's stored format, as every node works suffixes out for itself. */
  public static String withSuffix(String topic, TableName table, int attempt) {
    long hash = Hashing.xxh3_64(attempt).hashBytesToLong(table.toString().getBytes(UTF_8));
    String suffix = "-" + HexFormat.of().toHexDigits((int) hash);
    return topic.substring(0, Math.min(topic.length(), MAX_LENGTH - suffix.length())) + suffix;
  }

  private static String escape(String name) {
    StringBuilder escaped = new StringBuilder();
    for (byte next : name.getBytes(UTF_8)) {
      if (next > 0 && (Character.isLetterOrDigit(next) || next == '_' || next == '-')) {
        escaped.append((char) next);
      } else {
        escaped.append('-').append(HexFormat.of().withUpperCase().toHexDigits(next));
      }
    }
    return escaped.toString();
  }
}
