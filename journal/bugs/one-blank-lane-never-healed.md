# A kept table did not heal after the loss of one of its shards

**Found by** the simulator (seeds 39996, 49761, 55611 and 77536 of 63cd7cd5). The last was shown on real processes by an independent tester (a model).

**Seen.** The table was started 89 times in 90 s, and one lane stayed `repairing` and lacked its changes. In the other seeds, partitions waited for ever.

**Cause.** The first lane plans for all. If only a later one had rows to replace, a table that seemed tiny was read in chunks, which that lane must ignore.
And the planner took a first copy that a drop had cut off for one whose deletes were still to come.

**Fix.** A table is scanned if any other lane is replacing, and the planner waits for the lanes' reports to know that. It waits for deletes only until the reports have passed the scan's mark.

**Cost.** The copy of a kept table with several lanes begins one report later.

**Test.** `OneBlankLaneTest`.
