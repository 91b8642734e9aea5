# First tables that are left to a second coordinator announce a gap (open)

**Found by** `OutagesIT`, which failed once in a full run.

**Seen.** All nodes were killed when 13 of a new pipeline's 14 tables had started. The last announced a gap from 0. The output was exact.

**Cause.** Only the first coordinator knows which tables the pipeline found. Once any has started, `StartMarkGuard` in a successor takes the rest for tables that joined later, as [the manual](../../docs/formats.md) says.

**Turned down.** Taking every placed table for a first one would hide the real gap of one that did join later. **Not tried:** storing the first tables in the catalog.

**Test.** `StartMarkGuardTest.aFirstTableIsOnTimeThoughAPredecessorStartedAnother`. The fault drills allowed no gap at all, which is more than the manual promises. `OutagesIT` now allows one from 0 in a table that had not started when all nodes were killed. It must end before the next fault, and never change.
Reviewers turned down two other changes. Waiting for every start loses the faults amid the starts, and allowing any gap from 0 would excuse too much.
