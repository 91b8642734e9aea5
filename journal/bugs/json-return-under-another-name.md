# A kept `json` partition that returned under another name counted twice

**Found by** reading, with [the fix for `debezium`](returning-table-doubles-kept-rows.md).

**Seen.** A kept partition was detached and renamed, and later attached again. The root's topic had its rows under both names.

**Cause.** A `truncate` empties only its own name. And outside a family the new name's lanes can lie in other shards, so no merger sees both.

**Fix, of one case.** If the rename came with the detach, the old name's lanes are retired and still reported. The coordinator now empties them once the table is live in that topic again.
On real processes the client had 300 rows for 200, and now has 200. Our first version also emptied some lanes after the others had been lost with their shard, which the simulator found (family seeds 23684 and 29278). Requiring a report of each lane did not help, as a shard can be lost after the mark. So a partition in several shards keeps all its rows, as before.

**Fix, of the other.** If the table had moved to its own topic before the rename, its old lanes are forgotten. `ReturnedLeaves` now finds their last reports once the table is live, and a `Reclaim` mark brings each back for one `truncate`.
We had turned such a mark down, as a late repeat would use that `seq` again. So the shard remembers the last 500 lanes that it has brought back. A name that has a later table in the topic is left alone.
On real processes, running and late clients and BillingMirror now lose the old name's rows, in `json` and in `arrow`. The simulator is wired for this, but 8,000 family seeds never got there, so it has not met faults.

**Cost.** The coordinator reads the `schemas` topic twice for each such return, and once more whenever a node takes that role.

**Still open.**

| case | why |
|---|---|
| The old lanes lay in several shards. | We tried it again. It works on real processes, but seeds 23684 and 29278 still leave some lanes' rows after the loss of a shard. |
| A new epoch came between the detach and the return. | The last report's relation may then be another table's, and its next `seq` may have been used. |

**Turned down.** Never forgetting such lanes. Every detach would leave two placements in the reports for good, which moves, `status` and the commands take for a move under way.

**Tests.** `RetirementsTest.aKeptJsonPartitionLosesItsFormerNamesRowsOnceItIsLiveThereAgain`, `ReturnsTest.oneInAFormatWithTruncatesEmptiesItsFormerName` and `ReturnedLeavesTest`, in which the two open cases are marked.
