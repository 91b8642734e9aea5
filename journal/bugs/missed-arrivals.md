# The trigger missed a table's arrival

**Found by** an independent tester (a model).

**Seen.** Inserts had no events after a rename that had waited for a lock or ran under an old snapshot, and after a partitioned table was swapped in or a partition left an excluded parent.
If the table went again while no node ran, there was no gap either. Three leads were confirmed by tests: `ALTER EXTENSION … SET SCHEMA`, a comment that made a command pass for Tidemark's own, and patterns that were lost.

**Cause.** A rename was found by comparing the command's snapshot with the catalog, but that snapshot is older than the command's lock. Only tables whose own name had changed were looked at, though a partition's selection depends on the tables above it.

**Fix.** `changes()` believes an old row only if no ended transaction can have replaced it. Otherwise it goes by what the command left behind. Each unpublished leaf below a renamed or detached table arrives if it is selected.
Only a `GRANT` can still pass for Tidemark's own, and its table has an open gap by then. Lost patterns give a gap.

The first attempt took every table that an old snapshot *might* have seen detached for an arrival, and so published one twice. A table that surely was no partition is now left out.
It also gave a partition its revoked grant back when its parent was renamed, as a second tester (a model) found. A leaf now arrives only if it may have been held back, and gets no grant a second time.
And a partition that left an excluded table and rejoined it in one transaction leaked its changes in between. `TransactionBuffer` now refuses those.

**Cost.** A partition that comes in with rows has a gap up to its arrival, as its name has not changed. In a pipeline with `exclude_columns`, a table with no gate whose past the snapshot lacks waits for `allow`.

**Test.** `ArrivalsIT`, from `aTableIsLoggedUnderASnapshotThatLacksAnothersCommand` to `aTableThatIsMadeWhileThePatternsAreLostIsAGap`.
