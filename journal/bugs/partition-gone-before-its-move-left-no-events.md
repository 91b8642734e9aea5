# A partition that was gone before its move left no trace in its parent's events topic

**Found by** an independent tester (a model), by reading. The simulator showed it once its oracle asked for each change in its root's topic.

**Seen.** A table was attached, written to through its parent, and dropped or detached before the coordinator had moved it. The parent's events topic had neither those changes nor a gap record.

**Cause.** Only the move gave a table its parent's events topic.

**Fix.** The relay gives it at the attach. See [the design](../one-rule-for-events.md#from-the-attach-on).

**Cost.** With `events` on, the relay reads the catalog once for each run of DDL. The journal has a new kind of entry.

**Tests.** `EventsWriterTest.anAttachedTablesChangesAreEventsFromTheAttachOn` and the three after it, and `NewTablePlacerTest`.
