# A prepared transaction's table missed a change of its schema

**Found by** the author of the look at a new table's schema.

**Seen.** One transaction made a table, another renamed or closed its schema, and the first to reach its commit was only prepared. The log's last word on the table was that it could be read under its former name.

**Cause.** The later commit looks for what the earlier has done. It waited half a second for a prepared one, and then went on without seeing it. Nothing runs at `COMMIT PREPARED`.

**Fix.** The later commit fails, and can be tried again. So it does beside a commit that is only slow. An advisory lock alone does not cause that, as any user can take one.

**Cost.** That migration would have worked without Tidemark. Neither transaction can see the other's rows, so neither can publish or announce the table.

**Test.** `UnlockedArrivalsIT.noRowLeavesASchemaThatIsClosedBesideAPreparedTransaction`. `aSchemaMayBeSwappedInBesideAPreparedTransaction` is marked for the refusal.
