package dev.tidemark.copy.task;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.bytes.Envelope;
import dev.tidemark.bytes.Slice;
import java.util.List;

/** What passes through the mailbox, about one shard's work. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "message")
public sealed interface Message {
  int VERSION = 1;

  /** To a reader: queue this task. */
  record Order(Task task) implements Message {}

  /** To a reader: if you have this task, it now reads so. */
  record Amend(long id, Work.Scan work) implements Message {}

  /**
   * To a reader: stop and forget these tasks. Even empty, it shows that the shard has a planner.
   */
  record Release(List<Long> ids) implements Message {}

  /**
   * To a planner: every task that the sender has for the shard, so only the latest matters.
   *
   * @param sequence rises with each of the sender's reports
   */
  record Report(long sequence, List<TaskStatus> tasks) implements Message {}

  default byte[] encode() {
    return Envelope.sealJson(VERSION, this);
  }

  static Message decode(byte[] bytes) {
    return Envelope.openJson("a task message", VERSION, Slice.of(bytes), Message.class);
  }
}
