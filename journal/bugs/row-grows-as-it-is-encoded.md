# A row that grows as it is encoded can exhaust a small heap (open)

**Found by** a reading of the manual's limits.

**Seen.** The insert of a row of 15 MiB of control characters ends a node of 256 MB with `OutOfMemoryError`, again after each start, in `json` and in `debezium`.
That is with the launcher's parallel collector; the test rig's node, on Java's default one, survived it. The same row is copied without harm. One of 20 MiB fails its table, as it would take over 94 MiB as JSON.

**Cause.** Read, not traced: JSON needs six bytes for such a character, and a record is built whole in memory, beside the journal's batch that holds the row.

**Not fixed.** No attempt was made. Failing the table by the size of the heap would make a merger's output depend on its node.

**Test.** `ResourcesIT`, expected to fail.
