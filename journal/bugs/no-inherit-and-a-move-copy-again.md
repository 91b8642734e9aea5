# `NO INHERIT` with a move copies a table that has no TOAST table (open)

**Found by** the developer of [the fix for other tables](no-inherit-in-a-migration-truncated.md).

**Seen.** `NO INHERIT`, `CLUSTER` and another `ALTER TABLE` in one transaction count as a change of every row.

**Cause.** `NO INHERIT` makes every column look altered, and the table has a new file, just as after a conversion. Only a TOAST table that has stayed tells the two apart.

**Tried.** Nothing more. To take it for a move could leave wrong rows.

**Test.** `NeedlessCopiesIT.aChildWithNoToastTableThatLeavesItsParentAndIsMovedIsNotCopiedAgain`.
