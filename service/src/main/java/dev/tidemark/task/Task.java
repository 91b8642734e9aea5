package dev.tidemark.task;

import dev.tidemark.table.Capture;

/**
 * Work for one reader slot.
 *
 * @param id random, so that a shard's next planner can adopt the task
 */
public record Task(long id, Capture capture, long generation, Urgency urgency, Work work) {
  /** A node takes tasks in this order, and otherwise as they came. */
  public enum Urgency {
    /** Brief, and other work waits for it. */
    CHORE,
    /** A small table, or the one read that keeps a shard's largest table going. */
    EARLY,
    BULK
  }

  public Task withWork(Work newWork) {
    return new Task(id, capture, generation, urgency, newWork);
  }
}
