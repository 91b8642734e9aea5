# A lost staged chunk costs a truncate (open)

**Found by** a review of the manual against the brief, and shown by an outside tester who checked a record of writers and consumers.

**Cause.** A merger that cannot fetch a chunk does not know whether its predecessor emitted it, so it gives the lane up. The source still has the rows.

**Not tried yet.** Beyond the last commit and the tails, the chunk could be ignored and read again, if that decision is saved before anything follows it. Before them, the replay needs the chunk's digest and count, which the topic could give.

**Test.** `OpenBugsOfLossesTest.aLostChunkIsReadAgain`, marked as a known issue.
