# A kept `json` partition that returned under another name counted twice

**Found by** reading, with [the fix for `debezium`](returning-table-doubles-kept-rows.md).

**Seen.** A kept partition was detached and renamed, and later attached again. The root's topic had its rows under both names.

**Cause.** A `truncate` empties only its own name. And outside a family the new name's lanes can lie in other shards, so no merger sees both.

**Fix, of one case.** If the rename came with the detach, the old name's lanes are retired and still reported. The coordinator now empties them once the table is live in that topic again.
On real processes the client had 300 rows for 200, and now has 200. Our first version also emptied some lanes after the others had been lost with their shard, which the simulator found (family seeds 23684 and 29278). Requiring a report of each lane did not help, as a shard can be lost after the mark. So a partition in several shards keeps all its rows, as before.

**Cost.** None.

**Still open.** If the table had moved to its own topic before the rename, its old lanes are forgotten. We weighed three ways, and built none:

| way | why not |
|---|---|
| A mark that brings the lanes back from their last reports | A late repeat would emit the `truncate` again, with the same `seq` and another position, and perhaps after a namesake's rows. |
| A note in the old shard | Each start would have to reach every shard, as a namesake's must cancel the note. |
| Never forget such lanes | Every detach would leave two placements in the reports for good, which moves, `status` and the commands take for a move under way. It is the best lead. |

**Tests.** `RetirementsTest.aKeptJsonPartitionLosesItsFormerNamesRowsOnceItIsLiveThereAgain`. `ReturnsTest.oneInAFormatWithTruncatesEmptiesItsFormerName` shows what is open.
