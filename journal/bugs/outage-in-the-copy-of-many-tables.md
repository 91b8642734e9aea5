# An outage in the first copy of 4,000 tables ended every node, at every start

**Found by** an independent tester (a model).

**Seen.** All nodes were down during 1.6 million updates. A node of 256 MB then slowed to a crawl and died, as did each successor.

**Cause.** Two things grew outside the budget. [The earlier bound](outage-in-mid-copy-filled-the-heap.md) on doubtful commits was 1,024 for each lane, or 150 MB in all. And each spill left an index of 2 KiB in memory, though with 500 lanes in a shard it held only about 16 KiB.

**Fix.** A shard's lanes share an eighth of its budget for doubtful commits. Beyond that, a commit joins its lane's last span. The rule that went by the source's clock is gone.
A spill's index is written after it, and names the one before, so memory has one entry for each lane and file of 256 MiB.

| option | why not |
|---|---|
| Give a short spill no index | An entry for each spill still grows with the backlog. |
| Merge spills | It rewrites the window, and ten indexes for each of 4,000 lanes are 80 MB. |

**Cost.** A fold reads one more block for each spill. Commits can now be joined between two heartbeats: above 22,000 in a shard with 256 MB and 8 shards, or 1,400 with 128. A transaction that stays open then keeps that lane's window back until it ends.

**Tests.** `MergerMemoryTest.anOutageInTheCopyOfManyTablesKeepsToTheBudget` and `DoubtfulCommitsTest`.
