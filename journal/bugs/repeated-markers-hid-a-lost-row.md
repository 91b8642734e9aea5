# Repeated markers hid a lost row

**Found by** an independent tester (a model), with two power losses in a row.

**Seen.** A partition lost its last commit of one record, and the coordinator sent that commit's marker twice. The topic had `seq` 1 and then 3, and the table was live.

**Cause.** `CommitScan` took any commit marker just below the saved offset for proof.

**Fix.** After an election the scan begins one offset earlier, where the commit's last record was, and a marker there is a hole. It looks for a marker and not for the record, as compaction may have removed that.
A flag beside each saved offset says that a record precedes its marker. That need not hold for offsets that an upgrade took from a partition's end, or that follow a late marker.

**Cost.** After an election, each partition's last batch is fetched once, though not opened. An offset that 0.8.0 saved gets the flag with its partition's next commit.

**Test.** `RefilledHoleTest.aHoleThatRepeatedMarkersHaveFilledIsFound`.
