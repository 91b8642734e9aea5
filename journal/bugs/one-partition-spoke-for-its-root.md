# One partition's rebuilt column wiped that of the kept ones

**Found by** an independent tester (a model), on the first fix of [the wiped column](mirror-wiped-a-kept-column.md). Release 0.8.0 has it too.

**Seen.** A live partition was detached, got a new column in place of `amount`, and was attached again between two cuts. All kept rows lost their amounts, or got the new column's default. The root had not changed.

**Cause.** The first partition's change was taken for the root's.

**Fix.** All partitions that were under the root before and after must agree. A column that is replaced under its own name takes two of them. Otherwise a kept table with such a column leaves the root, with its values.

**Cost.** Kept partitions also leave a root that has one live partition and replaces a column in one step. If every partition is rebuilt alike between two cuts, that still passes for the root's change.

**Test.** `MirrorKeptTablesIT.aColumnThatOnlyOnePartitionHasRebuiltIsNotTakenFromAKeptOne`.
