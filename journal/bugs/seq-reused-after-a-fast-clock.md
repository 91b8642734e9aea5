# A jump in `seq` reused ids after a fast clock

**Found by** an outside tester who checked a record of writers and consumers. The runbook had the case, and wrongly said that `read_committed` was safe.

**Seen.** The journal was lost under a node whose clock was two hours fast, and then again under a right one. A consumer got one `seq` as an insert, and again as the truncate.

**Cause.** The jump went to the higher of the clock and the saved `seq`. Once an earlier jump is ahead of the clock, that is the saved `seq`, which is up to two seconds
older than the last commit.

**Fix.** The jump also clears the saved `seq`, plus all that the last commit counted beyond the saved state, plus a million for the tail. If the saved `seq` is ahead of the
clock, the milliseconds since 2025 are added too. That clears any tail, and gives two tries different ids. A jump that a mark sets off, after a refused record, is now saved
with its commit; before, a lost journal could make the same jump twice.

**Turned down.** Always adding a large step to the saved `seq`. That puts `seq` hours ahead of right clocks, and the clock is all that is left when checkpoints and `progress` are lost
together. That double loss after a fast clock has [a fix of its own](unreported-jump-in-a-shared-topic.md).

**Cost.** None.

**Test.** `SeqJumpTest`.
