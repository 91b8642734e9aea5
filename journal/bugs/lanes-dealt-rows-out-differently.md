# After one shard's loss, a table's lanes dealt its rows out differently

**Found by** the simulator (seed 55481 of 63cd7cd5), and shown on real processes by an independent tester (a model).

**Seen.** A keyless table had a column renamed and one added while a shard was halted. After `new-epoch`, 96 of 1,370 inserts had no event and 96 had two, outside any gap.

**Cause.** The next start brought other lane columns. The blank lane obeyed it, and the healthy one ignored it as stale.

**Fix.** A lane that follows the table takes the lane columns of any start, obeyed or not. The tester's run then had one event for each of 1,256 inserts.

**Cost.** A stale start with other lane columns freezes the table once more.

**Test.** `UnlikeLanesTest.aLaneThatIgnoresAStartStillDealsRowsOutAsThoseThatObeyIt`. `EventOracle` judged each lane alone, and now also refuses an event that another lane has had.
