# A migration wiped a column of a kept partition

**Found by** an independent tester (a model).

**Seen.** With `--keep-dropped`, 1,000 kept rows had NULL in place of amounts that the source no longer had. One way was to detach a partition, rename a column, drop the partition and later add any column.
Another was to replace a column and drop a partition while the mirror was stopped. Swapped names gave the kept rows each other's values.

**Cause.** A sibling's change of columns was applied by name to every kept table of the root. That included one which stood outside with other columns, and one which had just had the same change itself.

**Fix.** [Columns are followed by their ids](../kept-tables-in-the-mirror.md). A table outside its root is never altered.

**Cost.** Where neither ids nor alters link a kept column to the root's, the table now stands outside.

**Test.** `MirrorKeptTablesIT`, the tests of migrations.
