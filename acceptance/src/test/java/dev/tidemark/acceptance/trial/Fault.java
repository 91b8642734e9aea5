package dev.tidemark.acceptance.trial;

/** What can happen in a trial. Each is undone before the next. */
public enum Fault {
  KILL_RELAY,
  KILL_COORDINATOR,
  KILL_MERGER,
  KILL_ALL_NODES,
  TERMINATE_COORDINATOR,
  FREEZE_RELAY,
  FREEZE_COORDINATOR,
  FREEZE_MERGER,
  CRASH_BROKER,
  CRASH_SOURCE,
  RESNAPSHOT,
  TRUNCATE,
  ADD_COLUMN,
  /** Adds a column with a default while the table is being read and every node is frozen. */
  REWRITE_UNDER_READ,
  PAUSE,
  /** Takes the source's log away while every node is down. */
  DISCARD_LOG
}
