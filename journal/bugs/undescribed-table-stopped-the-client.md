# A table that was never described stopped the client

**Found by** an independent tester (a model).

**Seen.** A job made an unlogged table and dropped it. After a new epoch it made the table again. The mirror then exited at every start with "the schemas topic does not describe", so all its tables stood still.

**Cause.** The failed lane counted from the new epoch's base. The client passes skipped seqs with a truncate of its own, which needs a schema, and this lane had never had one.

**Fix.** With no schema there was no row, so the client only moves on.

**Cost.** None.

**Test.** `UnstartedTableTest.aTableThatHasNeverBeenDescribedMayCountFromANewBase`.
