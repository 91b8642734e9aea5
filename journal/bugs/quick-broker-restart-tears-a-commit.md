# One broker's quick restart tore a commit

**Found by** an independent tester (a model).

**Seen.** A transaction's coordinator was killed during a commit, and started again within its session. By what it led, a table failed and lacked the commit's events, the shard stopped,
`schemas` lacked a new column, or a partition's first records came twice. The last two stopped nothing.

**Cause.** The starting broker committed some partitions by a record that no replica had. Tidemark never repeated its unanswered request, and its own fence aborted the rest.
A takeover checked only partitions with a saved offset.

**Fix.** The owner asks again until it has an answer. A successor [finishes any torn commit](../torn-commits.md) by its manifest, and checks partitions with no saved offset too.

**Cost.** One more record in each commit's batch of checkpoints. A shard waits while a part of a torn commit is denied.

**Test.** `TornCommitIT`, `FinisherTest`, and the simulator's `TEAR_COMMITS`.
