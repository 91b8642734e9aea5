# `NO INHERIT` in a migration emptied a table whose rows were to be kept

**Found by** an outside tester of the fixes to DDL and exclusions. The script was lost, so `NO INHERIT` was paired with 22 other commands, which showed two causes.

**Seen.** The child got a needless `truncate`. If it was dropped before it had been copied again, `on_drop = "keep"` had nothing left to keep.

**Cause.** `NO INHERIT` rewrites the catalog row of every column, so all look altered for the rest of the transaction. Then any dropped default passed for the expression of a generated column, and the columns
after that one for new. And a new file from `CLUSTER` or `SET TABLESPACE` passed for converted rows.

**Fix.** A generated column counts only if its own expression has gone. A new file counts only if the TOAST table is new too, or there is none, as in fingerprints.

**What is left.** A table with no TOAST table is still copied again after `NO INHERIT` together with a move. Any change that rightly has a table copied again still empties it, even if a drop follows.

**Cost.** None.

**Test.** `NeedlessCopiesIT.aChildLeavesItsParentInAMigration`.
