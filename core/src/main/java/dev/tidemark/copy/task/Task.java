package dev.tidemark.copy.task;

import dev.tidemark.model.table.Capture;

/**
 * Work for one reader.
 *
 * @param id random, so that a shard's next planner can adopt the task
 * @param leftBytes about how much of the table each of its lanes has yet to emit
 */
public record Task(
    long id, Capture capture, long generation, Urgency urgency, Work work, long leftBytes) {
  /**
   * A chunk grows with its table's shards, up to this many times. Beyond that its snapshot is held
   * for long, and its marks cost little already.
   */
  public static final int MOST_WIDENING = 4;

  /** A node takes chores first, and the other kinds in turns. */
  public enum Urgency {
    /** Brief, and other work waits for it. */
    CHORE,
    /** All of a table that is so small that it should be read together with others. */
    BATCH,
    /** A small table, or the one read that keeps a shard's largest table going. */
    EARLY,
    BULK
  }

  public Task withWork(Work newWork) {
    return new Task(id, capture, generation, urgency, newWork, leftBytes);
  }

  public Task withUrgency(Urgency newUrgency) {
    return new Task(id, capture, generation, newUrgency, work, leftBytes);
  }
}
