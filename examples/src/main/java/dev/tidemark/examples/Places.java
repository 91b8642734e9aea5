package dev.tidemark.examples;

import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * How far each partition has been read, and each table in it. Both hold only for one topic id, as
 * offsets and seqs begin anew in a pipeline that was destroyed and made again.
 *
 * @param saved what the checkpoint stores, which these methods update
 */
record Places(Map<String, Long> saved) {
  long offset(TopicPartition partition) {
    return saved.getOrDefault("offset of " + partition, 0L);
  }

  void reach(TopicPartition partition, long offset) {
    saved.put("offset of " + partition, offset);
  }

  /** Goes on at this offset, with records before it unread. */
  void skipTo(TopicPartition partition, long offset) {
    reach(partition, offset);
    saved.put("skip in " + partition, offset);
  }

  /** Returns whether the places were those of an earlier topic of this name. */
  boolean startOverIfRemade(TopicPartition partition, Uuid topicId) {
    long id = topicId.getMostSignificantBits();
    Long former = saved.put("id of " + partition, id);
    if (former == null || former == id) {
      return false;
    }
    saved.keySet().removeIf(key -> key.startsWith(seqsOf(partition)));
    skipTo(partition, 0);
    return true;
  }

  /**
   * Notes a table's seq, and returns the highest before it. A table's first seq can be any, so it
   * shows a loss only in a partition with unread records.
   */
  long pass(TopicPartition partition, String table, long seq) {
    String key = seqsOf(partition) + table;
    long last = saved.getOrDefault(key, saved.containsKey("skip in " + partition) ? 0 : seq - 1);
    saved.put(key, Math.max(last, seq));
    return last;
  }

  private static String seqsOf(TopicPartition partition) {
    return "seq in " + partition + " of ";
  }
}
