# `check` and `allow` refused what the manual permits

**Found by** an independent tester (a model).

**Seen.** `check` exited 1 for `exclude_columns` in a partitioned table's section. `allow` refused a unique name with no schema.

**Cause.** That key was missing from those that partitions inherit, and `allow` looked names up by itself.

**Fix.** It is among them, and `allow` finds a name as the other commands do.

**Cost.** None.

**Test.** `ConfigTest.aPartitionedTableMayHaveAListOfColumns` and `MovingExclusionsIT.aColumnThatIsNoLongerListedIsCopiedOnceItIsAllowed`.
