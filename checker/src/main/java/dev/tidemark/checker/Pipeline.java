package dev.tidemark.checker;

import dev.tidemark.checker.evidence.Causes;
import dev.tidemark.checker.evidence.Deadline;
import dev.tidemark.checker.evidence.Evidence;
import dev.tidemark.checker.source.SourceLog;
import java.util.Map;
import java.util.Set;

/**
 * What the checker is told about the pipeline that it judges.
 *
 * @param kafka the properties with which a stock client reaches the brokers
 * @param source opens the source's history from the present on, each time that it is called
 * @param outputs by table, the topic and format that it must have; any will do for one left out
 * @param rootTopics those that hold the partitions of one table, and so feed one table of a sink
 * @param chunkBytes what {@code copy.chunk_mb} is set to
 */
public record Pipeline(
    String name,
    Map<String, Object> kafka,
    Deadline.Attempt<SourceLog> source,
    Causes causes,
    Map<String, Evidence.Output> outputs,
    Set<String> rootTopics,
    long chunkBytes) {

  /** Whether several tables have been asked to go to this topic, or may have been. */
  boolean shares(String topic) {
    return topic.equals(name + ".tables")
        || rootTopics.contains(topic)
        || (outputs.isEmpty() && !topic.startsWith(name + "."))
        || outputs.values().stream().filter(output -> output.topic().equals(topic)).count() > 1;
  }
}
