# A table that was altered just before its start began with its old columns

**Found by** an outside tester of the core, as a lead.

**Seen.** While a new pipeline started, each of its 40 tables got a new column and a row about every two seconds. 18 of them reported a gap. With the fix, none did.

**Cause.** The coordinator describes a table, makes its topic, has the lanes watch it, and describes it again. DDL before the watch shows only in that second description,
of which just the relation and the key were compared. The next row or read then did not fit the start's shape, which costs a gap.

**Fix.** The layout and the columns are compared too. If they differ, the start is withdrawn, and the next look makes another.

**Cost.** Such a table starts one look later. One whose columns change during every attempt waits until they rest.

**Tests.** `StartMarkGuardTest.aStartIsWithdrawnIfTheLayoutHasChanged` and `aStartIsWithdrawnIfAColumnHasChangedWithinTheLayout`.
