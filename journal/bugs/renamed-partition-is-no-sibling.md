# A partition that was detached and renamed is no sibling (open)

**Found by** an outside tester of the latest fixes.

**Seen.** Its later drop left a sink with none of its successor's 100 rows.

**Cause.** Under its new name it was placed with no parents, so the key check finds no sibling.

**Not tried yet.** Carrying the parents over from the relation's former name.

**Test.** `SharedKeysIT.aKeySurvivesTheDropOfAPartitionThatWasRenamedAside`, marked as a known issue.
