# A partition under an excluded table for part of a transaction had a gap

**Found by** an independent tester (a model). No release has it.

**Seen.** One transaction moved a live partition under `ord_new`, which was excluded, and renamed that to `ord`. The insert in between had no event.

**Cause.** The partition left the publication at the command.

**Fix.** The command only tells the relay to withhold the partition's later changes. The commit releases them, or takes it out of the publication. With no word, as after a drop, they stay withheld.

**Cost.** If another transaction is altering the partition, it is now the commit that fails, and not the command.

**Test.** `ArrivalsIT.aPartitionThatJoinsAnExcludedTableOnlyWithinATransactionLosesNoChange`.
