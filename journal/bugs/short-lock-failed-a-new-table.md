# A short lock left a new table failed for good

**Found by** an independent tester (a model), on 0.6.0.

**Seen.** A schema was swapped in during a query of 0.3 s, or two sessions made partitions in one new schema. The table had no events, and waited for the set-up script.

**Cause.** The trigger gave up after 50 ms at most, undid all its steps, and nothing tried again.

**Fix.** Readers are no longer in its way. For any other lock it waits half a second, and tries again at the commit. If that fails too, it notes that the table is owed its identity, and a node gives it that once the table is free.

**Cost.** A statement can wait half a second longer.

**Still open.** A lock that outlasts the commit costs a gap. A crash of the source loses the note, and the table then needs the script. So does a partition whose schema another transaction was opening, if that one rolls back afterwards.

**Test.** `UnlockedArrivalsIT`: `aReaderMayOutlastTheSwap`, `aNodeTakesTheTableInAfterAnyOtherUserThatDoes` and `twoTransactionsMayMakeTheFirstPartitionsInASchema`.
