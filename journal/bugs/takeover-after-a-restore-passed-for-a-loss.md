# A takeover just after a restore passed for a loss in Kafka

**Found by** the simulator, in seeds 3850 and 4145 of 5b589fa0.

**Seen.** The source was restored, and its merger was replaced within a long transaction that followed. Kafka had lost nothing, but each table got a second `truncate`, and `early` jumped. No release has this.

**Cause.** [The jump at a restore](both-restored-reused-seqs.md) goes by the clock, so no replay could make it again. A commit inside a transaction then saved a state that a successor must give up.

**Fix.** A shard's lanes jump to one `seq`, and a commit inside a transaction keeps that in its place, for the replay. If the replay is lost, the next jump clears that `seq`.

**Turned down.** Jumping by the source's clock, which the journal has: a machine that is restored from a snapshot can have an old time. Putting off the `truncate` until the merger is between transactions: the lanes would miss the marks until then.

**Cost.** A commit's place has a new field, `restoreJumps`, which is left out when empty.

**Test.** `OtherHistoryTest.aTakeoverInsideTheTransactionAfterARestoreIsNoLoss` and `aLossThereClearsTheJumpOfAFastClock`.
