# A table that is renamed, leaves the publication and is dropped announces no gap

**Found by** an outside tester of the fixes.

**Seen.** With the node down, a live table was renamed and got `REPLICA IDENTITY DEFAULT`. It took 100 inserts and was dropped. They had no events, and no name had a gap.

**Cause.** The old name [announces a gap](passing-name-hid-lost-events.md) only if its lane has seen a change under another name. The trigger takes a table with no full identity out of the publication, so the log has no such change.
The coordinator never sees the new name.

**Fix.** A refusal of a table that has left its name counts as such a change.

**Cost.** The old name also gets a gap if the table had no writes between the refusal and the drop, or other DDL, as the log cannot show that.

**Test.** `RenamedAndUnpublishedTest.soItHasIfTheTableLostItsIdentityFirst`.
