# A fresh `debezium` copy leaves deleted rows downstream (open)

**Found by** a review of the manual against the brief, and reproduced by the test below.

**Cause.** After a lost journal `seq` jumps, and with no truncate the repair cannot read the topic back across the hole. `resnapshot --fresh` then abandons the old records, so a row that was deleted meanwhile never gets a delete.

**Not tried yet.** Where the records have expired, nothing is left that names the row, and no fix is possible. Where the topic is whole, a repair could subtract whatever it holds, across the hole and with no digest to compare, and the lane
could take its new digest from the reader. `verify` and the checker would have to pass that hole too.

**Test.** `OpenBugsOfOutputIT.aFreshCopyDeletesTheRowsThatWentMeanwhile`, marked as a known issue.
