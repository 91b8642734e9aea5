# A lost staged chunk costs a truncate (open)

**Found by** a review of the manual against the brief, and shown by an outside tester who checked a record of writers and consumers.

**Cause.** A merger that cannot fetch a chunk does not know whether its predecessor emitted it, so it gives the lane up. The source still has the rows.

**Thought through, but not built.** Ignoring the chunk is safe only for a high mark beyond the journal's end at the takeover, and only if that decision is committed before any record follows it. For an earlier mark, a predecessor may have
sent the chunk in an aborted transaction, and a `read_uncommitted` consumer would then get other rows under the same `seq`. A replay up to the last commit also needs the chunk's digest and count. Both would have to be read back from the table's topic.

**Test.** `OpenBugsOfLossesTest.aLostChunkIsReadAgain`, marked as a known issue.
