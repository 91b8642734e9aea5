package dev.tidemark.kafka.staging;

import java.util.List;
import org.apache.kafka.common.TopicPartition;

/**
 * A partition in which a chunk can be staged.
 *
 * @param brokers the ids of all that hold it, the leader's among them
 */
record StagingPartition(TopicPartition id, int leader, List<Integer> brokers) {}
