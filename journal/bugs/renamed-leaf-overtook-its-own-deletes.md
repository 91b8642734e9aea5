# A partition that was renamed in a halt was copied before its old rows went

**Found by** the simulator (family seed 7479), once only half of its runs answered `--delete-rows`.

**Seen.** A kept `debezium` partition was renamed while its shard was halted. After `new-epoch` the new name emitted its rows while the old name's still stood, so they counted twice until those were deleted.

**Cause.** A leaf with only a debt passed the family's barrier unchecked, so that two debts never wait for each other.

**Fix.** Any leaf waits for the lanes of its own former names that have left and may have rows. Those never wait for a start.
That rule also replaces the one for [a return during a question](return-during-a-question-doubled-rows.md), which searched all tables and held up every new leaf.
We did not let a start take over an asking lane's rows: the question would outlast them, and `--keep-rows` would then keep nothing.

**Cost.** If the former name asks, the new one is `pending` until the answer.

**Test.** `FamilyBarrierTest.aLeafWithADebtWaitsOnlyForTheDebtOfItsFormerName`
