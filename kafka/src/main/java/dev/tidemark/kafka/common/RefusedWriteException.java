package dev.tidemark.kafka.common;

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

  private final String[] topics;

  /** Null if Kafka has not been asked. */
  private final @Nullable ApiException error;

  /** It is about the first of the topics, which have all given the same answer. */
  public RefusedWriteException(List<String> topics, ApiException error) {
    this("the topic " + topics.getFirst() + explain(error), topics, error);
  }

  private RefusedWriteException(String message, List<String> topics, @Nullable ApiException error) {
    super(message);
    this.topics = topics.toArray(String[]::new);
    this.error = error;
  }

  /** For a topic that must not be written to, though Kafka might allow it. */
  public static RefusedWriteException ofUnfit(String topic, String reason) {
    return new RefusedWriteException(reason, List.of(topic), null);
  }

  /** All that have refused their parts of the same write. */
  public List<String> topics() {
    return List.of(topics);
  }

  /** The same, of only this one of its topics. */
  public RefusedWriteException about(String topic) {
    return error == null ? this : new RefusedWriteException(List.of(topic), error);
  }

  /** Whether the topic would take no other record either. */
  public boolean isOfAll() {
    return error == null || error instanceof TopicAuthorizationException;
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
                .formatted(topics[0]))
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
