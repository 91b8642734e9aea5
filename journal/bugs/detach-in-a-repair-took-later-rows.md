# A drop or detach in the repair of a `TRUNCATE` took the rows written since

**Found by** the simulator (seed 80981 of 4012d3a0), once a review had rejected its excuse. For a drop, the manual admitted it.

**Seen.** A kept `debezium` partition was truncated, filled, and detached while it was being repaired. All its rows were deleted downstream, and only then did it ask whether to keep them.

**Cause.** A lane knew that its rows were owed, but not which.

**Fix.** It records the first `seq` after the truncate or rename. If the table goes before the repair ends, the retraction spares every row that a record from there on has brought.
A keyed row stays if its key's last record is one of those. For others, the reader leaves out what those records added, and the merger emits only the counts that are still negative.

| turned down | why |
|---|---|
| Delete all rows first, and then copy | Every truncate of a kept table would get slower, and the later rows would be missing all the same. |
| Ask before the deletes | "Keep" would leave rows that the log has removed. |

**Cost.** A field in the checkpoint and one in a task.

**Left.** The table was not live, so its topic can still lack rows, and it says so or asks. Among them are those that were written again unchanged, as a repair has no record for them.

**Tests.** `KeptRowsGuardTest.aDropInTheRepairOfATruncateLeavesThoseThatHaveComeSince`, `OwnedRowsTest.aKeyWithARecordThatIsKeptStays`.
