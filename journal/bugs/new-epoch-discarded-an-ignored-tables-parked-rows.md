# A new epoch discarded the parked rows of a table that it left as it was

**Found by** an independent tester (a model), who ran the script of [an earlier bug](new-epoch-discards-parked-rows.md) with `on_drop = "ignore"`.

**Seen.** A dropped table had 101 parked rows, and its shard lost its checkpoints. After `new-epoch` none arrived, though the table was listed as left as it is.

**Cause.** The salvage of parked records was deleted together with `on_drop = "keep"`, and so was its test. Ignored and excluded tables need it as much.

**Fix.** The salvage is back, and no setting decides on it: every table that gets no debt keeps its parked records, also those for its events topic. A lane with parked records counts as leaving rows, so they close its name.

**Cost.** The command reads `_parked` once for each shard that has such a table.

**Left.** A table that has ended has no lane, so `status` does not show that its records wait. The simulator gives parked records up at a new epoch.

**Test.** `DroppedWhileParkedIT.theParkedRowsOfATableWhoseDropIsIgnoredOutlastTwoNewEpochs`.
