# A fresh copy during a move took `seq` back, and lost early records with no gap

**Found by** an independent tester (a model).

**Seen.** A partition with a parked record was detached, got `resnapshot --fresh`, and was attached again. Its `seq` fell within one Kafka partition, so `verify` failed and a repair truncated it.
In another run the new lane lacked its first 650 early records, and only the old lane had a gap.

**Cause.** The request goes to the old lanes. They jumped to the clock's base, far above the new placement's, which was already fixed. And records are parked by their table's name, so the new lanes' were discarded too.

**Fix.** The mark says that its lanes are former ones, and those jump by only ten million. A shard's other lanes of that name get the gap too, or are given up if they have records in the same partition.
Making the new lanes jump instead was turned down: their `base_seq` would no longer hold, and in `debezium` they would owe an earlier placement's rows.
A move that is planned between the command's look at the catalog and the report of its jump can still get a lower base.

**Cost.** One optional field in the mark.

**Test.** `SeqBaseTest.aFreshCopyInAMoveStaysBelowTheNewLanesAndGivesThemAGap`.
