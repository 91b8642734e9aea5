# A table that is renamed, leaves the publication and is dropped announces no gap

**Found by** an outside tester of the fixes.

**Seen.** With the node down, a live table was renamed and got `REPLICA IDENTITY DEFAULT`. It took 100 inserts and was dropped. They had no events, and no name had a gap.

**Cause.** The old name [announces a gap](passing-name-hid-lost-events.md) only if its lane has seen a change under another name. The trigger takes a table with no full identity out of the publication, so the log has no such change.
The coordinator never sees the new name.

**Open.** No fix was tried. A refusal under another name could count as such a change, at the cost of a gap for a table that had no writes.

**Test.** `RenamedAndUnpublishedTest.soItHasIfTheTableLostItsIdentityFirst`, a known issue.
