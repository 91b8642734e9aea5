# Two harmless changes still cost a truncate (open)

**Found by** an outside tester of the core.

**Seen.** A table was copied again after `DETACH PARTITION` and then `SET TABLESPACE` or `VACUUM FULL`, if it had no TOAST table and no fingerprint was taken in between.
So was one that got a column with no default, of a domain with a `CHECK`.

**Cause.** Each leaves the catalog as a real rewrite would. `DETACH` gives every column's row a new version, as `ALTER COLUMN … USING` does, and the move gives a new file.
For the domain, PostgreSQL writes the table anew to check the nulls, as it does for a volatile default.

**Considered, and not built,** since each of the first three could miss a rewrite:

- Passing over a new version if the column's count of parents has changed. That hides a conversion in the same round.
- Taking an unchanged `relfrozenxid` for a mere move. A conversion keeps it too, while one old transaction holds the horizon.
- Trusting a new column that has no default. The default may have been dropped since it filled the rows.
- Having the trigger log a fingerprint with the `DETACH`. That would be safe, but would run inside DDL for each of thousands of partitions, and does not help the domain.

**Test.** `NeedlessCopiesIT.aPartitionThatIsDetachedAndMovedContinues` and `anEmptyColumnOfACheckedDomainChangesNoRow`, expected to fail.
