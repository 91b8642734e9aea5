# A standby could plan a read on an owner's new index

**Found by** the author of the fix for reads on the primary, by reading.

**Seen.** Never in a run. An index that was replayed between a read's last look and its planning would have run its owner's function as Tidemark's role.

**Cause.** The advisory locks that keep such DDL and reads apart do not reach a standby.

**Fix.** An exclusive lock on a relation does. A read on a standby holds one of Tidemark's indexes from before its look. The DDL locks that index for a moment after it has changed the stamp, so replay waits until the watchdog has ended those reads.

**Tried.** Nothing else was built. A table would make the DDL wait for `pg_dump`, which locks it.

**Cost.** Once a pipeline has read from a standby, such DDL ends all reads of ranges there, and holds replay up until then.

**Still open.** The lock is not taken while another's event trigger keeps Tidemark from running DDL, which `check` reports.

**Test.** `StandbyIT.anIndexOnARolesFunctionIsReplayedOnlyOnceNoReadCanBePlannedOnIt`. It shows the lock, and not the race.
