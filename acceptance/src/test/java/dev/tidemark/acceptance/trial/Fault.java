package dev.tidemark.acceptance.trial;

import java.util.EnumSet;
import java.util.List;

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
  TERMINATE_RELAY,
  /** Restarts a node, and kills the other two as soon as it has joined. */
  LEAVE_A_NEWCOMER_ALONE,
  /** Takes the source's log away while every node is down. */
  DISCARD_LOG,

  /** Ten commands at once, while the coordinator and the relay fail. */
  CROWD,
  LOSE_CHECKPOINTS,
  LOSE_CATALOG,
  LOSE_JOURNAL,
  LOSE_STAGING,
  LOSE_CHECKPOINTS_AND_JOURNAL,
  /** Ends Tidemark's ordinary connections five times. This and the next five need PostgreSQL. */
  END_CONNECTIONS,
  END_RELAY_CONNECTION,
  REWRITE,
  REWRITE_WITH_TRIGGERS_OFF,
  REWRITE_WITH_TRIGGERS_DISABLED,
  /** Takes a table out of the publication, and freezes every node as it is being added back. */
  UNPUBLISH,
  /** This and the next two need a standby. */
  CRASH_STANDBY,
  PAUSE_REPLAY,
  FAIL_OVER,
  /**
   * An outage, what is done to the source meanwhile, and a fault in the recovery, all at random.
   */
  STORM,
  /**
   * On PostgreSQL: a swap of names and an index build, amid a refusal and with every node frozen.
   */
  BRIEF_STORM,
  /** No fault: waits until every table is live, so that the next one meets them so. */
  RECOVER;

  /** Those that any source and any format must withstand, at any time. */
  public static List<Fault> everyday() {
    return List.copyOf(EnumSet.range(KILL_RELAY, PAUSE));
  }
}
