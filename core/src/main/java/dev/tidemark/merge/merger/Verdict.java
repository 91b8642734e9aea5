package dev.tidemark.merge.merger;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Whether a lane may retire and leave its rows. They can be the only copy, so where the log does
 * not show that they are the right ones, the lane stops and asks.
 */
public enum Verdict {
  /** Nothing has been asked or answered. */
  OPEN(null),
  /** Its table was truncated when it may have been detached already. */
  TRUNCATED(
      "it was truncated and has left its parent, and the log does not show which came first; if the truncate did, run tidemark resnapshot --delete-rows, and otherwise --keep-rows"),
  /** Its table has left its root, and so may still have any rows that the topic lacks. */
  DETACHED(
      "it left its topic while it was not live, so the rows there may be incomplete or out of date; if it still has its rows, attach it again and run tidemark resnapshot --delete-rows, and otherwise --keep-rows"),
  /** A new epoch has found its table, but it may go before any start says which one that is. */
  UNWATCHED(
      "its table has left it, and after a lost history nothing shows how; if by a restore, a rename or an attach, run tidemark resnapshot --delete-rows, and if by a drop or a detach, --keep-rows"),
  /** Its table was gone by a new epoch, and a restore may have undone the table or its drop. */
  VANISHED(
      "its rows are of a table that had gone, and after a lost history nothing shows that this was a drop which still holds; after a rename, if the table is back, or if a restore has undone it or its drop, run tidemark resnapshot --delete-rows, and otherwise --keep-rows"),
  /** Earlier tables of its name may have left rows, and a restore may have brought one back. */
  REPLACED(
      "its topic may keep rows of an earlier table of its name, and after a lost history nothing shows whether that is back; if it is, run tidemark resnapshot --delete-rows, and otherwise --keep-rows"),
  /** It is a catch-all that must leave and join again, and its deletes would precede any read. */
  EXPOSED(
      "another partition has left unannounced, so the topic may lack rows of this one; to have its rows deleted and then copied again, run tidemark resnapshot --delete-rows and keep the table until it is live, or leave them, with any that are out of date, by --keep-rows"),
  /** Its table came in a stretch of the log that a failover may have undone. */
  UNDONE(
      "its table came in a part of the log that the source may have lost, and has gone; if a failover has undone the table, run tidemark resnapshot --delete-rows, and if it was dropped, --keep-rows"),
  /** Nothing is left to ask, so they stay unless the log has taken them. */
  SETTLED(null),
  /** An operator has said that they go. */
  DELETE(null);

  private final @Nullable String question;

  Verdict(@Nullable String question) {
    this.question = question;
  }

  /** What to ask, unless the rows are known to equal their table as it went. */
  Optional<String> question() {
    return Optional.ofNullable(question);
  }

  /** What to ask before a start in a format with no truncate, where earlier rows can stay. */
  Optional<String> questionAtStart() {
    return question().filter(_ -> this == VANISHED || this == REPLACED);
  }

  Verdict afterALostDebut() {
    return this == OPEN || this == SETTLED ? UNDONE : this;
  }

  Verdict afterDetach() {
    return this == OPEN ? DETACHED : this;
  }

  /** Its table takes its rows to another name, whose lanes answer for any later detach. */
  Verdict afterRename() {
    return this == OPEN || this == TRUNCATED ? SETTLED : this;
  }

  /** A table takes the name. Any question about the last one's rows stands. */
  Verdict afterBirth(boolean attached) {
    return this == OPEN || this == SETTLED ? (attached ? OPEN : SETTLED) : this;
  }

  /** Nothing can bring the rows that it lacks any more. */
  Verdict afterDrop() {
    return this == OPEN || this == DETACHED ? SETTLED : this;
  }
}
