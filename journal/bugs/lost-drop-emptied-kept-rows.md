# A drop that was lost emptied a table under `on_drop = "keep"`

**Found by** a review of the fix in [retired-tables-emptied.md](retired-tables-emptied.md).

**Seen.** In two ways. Kafka lost the journal or the checkpoints just as the table was dropped, and the lane got a `truncate` that no copy followed. Or a restored source lacked the
table and had given its id to another, so the coordinator took it for renamed.

**Cause.** After a loss, a running lane was truncated at once, as it does not know where its topic ends and its reports would have gone back. And the coordinator compared a relation id of the former history.

**Fix.** Such a lane takes its counts from its last report, and puts the `truncate` off until it is started again. A lane that owes that `truncate` keeps its rows when it is retired.

**What the fix broke.** An outside tester of the fix saw a later namesake's `truncate` reuse a `seq`, as the tombstone came from a report that was behind the topic. In a shard that has had a loss, a new table now gets its `truncate` only after the jump.

The retired lane's report could also lack the records of the last 200 ms before the loss. Each commit that touches such a lane now has a report.

**Still open.** A commit inside a transaction can have no report, and plain batches come before theirs. Only reading the topic back could count those records, which was not tried.

**Cost.** A table that was renamed within the lost stretch keeps its rows under the old name too. A shard with a busy kept table writes to `progress` at each commit, up to ten times as often.

**Test.** `KeptRowsTest`.
