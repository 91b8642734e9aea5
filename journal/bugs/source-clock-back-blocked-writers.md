# Writers waited behind a read after the source's clock was set back (partly open)

**Found by** an outside tester of the core.

**Seen.** PostgreSQL's clock stepped back a minute during a copy. An `ALTER TABLE` queued behind the scan, and an `INSERT` behind that still waited after 20 s.

**Cause.** `pg_sleep` waits for a time on the wall clock, so the watchdog slept for as long as the step. It also passed over reads that seemed to begin in the future.

**Fix.** The watchdog takes a time that lies ahead for one long past. Each of its naps is a transaction, so one that oversleeps shows by a start that lies ahead.
The coordinator and the readers end such a loop and start another, on standbys too. A standby's lag is now timed on the node's steady clock.

**Looked for in vain.** A wait that a plain role can ask for, and that goes by a steady clock. Statement and lock timeouts go by the wall clock too. The wait in
`pg_terminate_backend` is steady, but needs a process that outlives the signal. Vacuum's delay needs a table to own, and no standby has it. Spinning would take a core.

**Still open.** Only a node can replace the loop, so a step while the reader is frozen and no coordinator runs still holds writers up. So does a step with
`track_activities` off, which hides the nap's start.

**Cost.** Just after a step, a read gives way up to about 0.8 s later than usual. That is worked out from the intervals, not measured.

**Test.** `SourceClockIT`. Its `aReadGivesWayThoughEveryNodeIsFrozen` is expected to fail.
