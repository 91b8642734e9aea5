# A scan starts over when all its readers die (open)

**Found by** a review of the manual, in which one page said that every copy goes on from its last chunk.

**Seen.** With every node replaced two thirds into a scan, the table was read again from the start. The output was right.

**Cause.** The pieces of a keyless scan or a repair must share one snapshot, and PostgreSQL ends a snapshot with its last session. Counts that were read under two snapshots
cannot be joined: the log does not say in which piece a deleted row lay. So for these no fix is possible.

**Left to try.** A scan by key needs no shared snapshot, and could go on if its list of pieces were stored. That saves only time, and was not attempted.

**Test.** `CopyingTest`, expected to fail.
