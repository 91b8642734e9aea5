# An heir's early delete left a kept row (open in part)

**Found by** an independent tester (a model).

**Seen.** Under `on_drop = "keep"` and `{root}`, a `debezium` partition was split, and ten rows were deleted before its successors were live. A JDBC sink kept 100 rows for 90, and `verify` passed.

**Cause.** The heir's insert and delete both go to `early`, and its copy lacks the row. So the key's last record was the kept one.

**Fix.** `HeirDeletes` emits the uncopied row and its delete at the delete's position, with the origin `passing`. The lane's records still add up. It does so only where the partition may hold kept rows, and the lane has no record of that key.

- A lane that has had no start is first put into the state that a start and a freeze would leave, so its reports and its schema are those of any other. It saves that, as only a first start looks for rows that an earlier release has left.
- Before its start, a table's dealing is a guess. With several lanes it writes only if a sibling deals alike.
- A namesake writes in the lane that still counts the kept rows. A later deletion of those goes by each key's last record, and would have missed its digest. That is why the pair has an origin of its own, which that reading skips.
- A table that has left rows of its own writes none, as its copy replaces those. The first draft did, which the simulator took for a doubled row (seed 6).

**Regressions of our first version,** which was never released. A pending lane has passed none of the coordinator's checks, and a sweep of 8,000 family seeds found what follows from that.

- A new table first gets the lanes of its name, even under another root. Its pairs then removed live rows from the wrong topic (seed 1347). We first blamed a catch-all, and the seed still failed. A pending lane now needs a sign that the topic is its root's.
- Pairs overtook the deletes of the table's or the name's former lanes (seeds 2102 and 4160, and five more). A pending lane is now silent beside those, and beside an active catch-all.
- Rows passed from a frozen `DEFAULT` partition to an heir, were deleted there, and came back unchanged. Its repair found no difference, so a JDBC sink lacked 50 live rows. We had thought that too remote, and an independent tester (a model) showed it with no fault. A pending lane is now silent beside any catch-all that has rows.

On real processes, a JDBC sink is now exact after a split (in one lane and in three), a rebuild, a namesake after a drop or a rename, and a move of the rows into an empty `DEFAULT` partition.

**Cost.** Two more records for each such delete. Each delete of an uncopied row in a kept family searches the shard's lanes and notes.

**Still open.**

| case | why |
|---|---|
| A table that exists already is attached, and the delete comes before its move, about a second later. Seen on real processes. | Until then its former lanes take the change. They lie in other shards, and cannot write to the root's topic. The coordinator would have to read their deletes back from `early`, and hand them on in marks. |
| The heir has emitted rows, and is pending or in a repair, as a `DEFAULT` partition with rows is after a detach. | It may have a record of that key. If the same row came back, the repair would find no difference, and the sink would lack it. |
| Before its start, the heir has other columns than its lane's schema, another dealing than its siblings, or one of those neighbours. | The pair would not fit the schema, or could remove a later row. |
| The heir is not kept itself, goes by a former key, or follows a partition that left before 0.7.0. | The rule does not take them in. A tester found these too late for another change. |
| The heir is truncated before it is live. | The log does not say which keys it had. |

**Turned down.** Repairing the heir against the kept rows in its range. An empty partition in a dropped one's range would delete the history that `"keep"` protects.

**Tests.** `ReturnsTest.anHeirsEarlyDeleteTakesOneOfThem`, `HeirDeletesTest`, and `OwnedRowsTest.aNamesakesPassingRowLeavesTheLanesOwnInItsCount`. The open cases are marked in `HeirDeletesTest`, except those of the third row.
