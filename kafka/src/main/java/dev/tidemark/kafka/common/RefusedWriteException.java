package dev.tidemark.kafka.common;

import dev.tidemark.model.table.Placement;
import dev.tidemark.source.TableException;
import java.util.List;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.jspecify.annotations.Nullable;

/** A topic refuses a write, and will do so until an operator changes something. */
public final class RefusedWriteException extends PipelineException {
  private static final long serialVersionUID = 1;

  private final String topic;
  private final String[] topics;
  private final ApiException error;
  private final @Nullable String table;

  /** {@code table} is null unless Kafka objects to one record, and that has a table's header. */
  public RefusedWriteException(String topic, @Nullable String table, ApiException error) {
    this(List.of(topic), table, error);
  }

  /** It is about the first of the topics, which have all given the same answer. */
  public RefusedWriteException(List<String> topics, @Nullable String table, ApiException error) {
    super("the topic " + topics.getFirst() + explain(error));
    this.topic = topics.getFirst();
    this.topics = topics.toArray(String[]::new);
    this.table = table;
    this.error = error;
  }

  public String topic() {
    return topic;
  }

  /** {@link #topic}, and the others that refused their parts of the same write. */
  public List<String> topics() {
    return List.of(topics);
  }

  /** Whether a right is missing, as it may be for a moment while rules are replaced. */
  public boolean isDenial() {
    return error instanceof TopicAuthorizationException;
  }

  /** Whether this table's records cannot be written. */
  public boolean concerns(Placement placement) {
    return table == null
        ? placement.topic().equals(topic)
        : placement.table().toString().equals(table);
  }

  /** Whether it is about a topic that a whole shard needs, whichever of its tables were to fail. */
  public boolean concernsAll(String pipeline) {
    TopicNames names = new TopicNames(pipeline);
    return table == null && (names.fixed().contains(topic) || names.shared().equals(topic));
  }

  /** Whether one record is over the limit of the topic or of its broker. */
  public boolean isTooLarge() {
    return error instanceof RecordTooLargeException;
  }

  /** For a write of one table's copied rows, where no other table is to blame for their size. */
  public RuntimeException whileCopying() {
    return isTooLarge()
        ? new TableException(
            "a row is too large for the topic %s; shorten it, exclude its large column, or raise that topic's max.message.bytes"
                .formatted(topic))
        : this;
  }

  private static String explain(ApiException error) {
    return switch (error) {
      case RecordTooLargeException _ ->
          " refuses a record as too large; raise its max.message.bytes, and the brokers' socket.request.max.bytes if that is lower";
      case RecordBatchTooLargeException _ ->
          " refuses a record as too large; raise its segment.bytes";
      case InvalidRecordException _ ->
          " refuses a record, as a compacted one does if it has no key; set its cleanup.policy to delete";
      case TopicAuthorizationException _ ->
          " is denied to this Kafka user; grant all operations on it";
      default -> " refuses a write: " + error.getMessage();
    };
  }
}
