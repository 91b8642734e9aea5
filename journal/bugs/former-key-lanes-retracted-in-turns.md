# The lanes of a table with a former key deleted and copied in turn

**Found by** the simulator, in nine of 100,000 seeds.

**Seen.** A `debezium` table with several lanes had lost its primary key. After a fault it never became live.

**Cause.** Our own fix 7ad1c4fa, by which such a lane deletes its rows at each start if it has any. That ends in another start of all lanes, at which a lane that had been empty deleted what it had copied meanwhile.

**Fix.** Under a former key, an empty lane waits for the others' deletes too.

**Cost.** That lane copies later.

**Test.** `FormerKeyTest.anEmptyLaneIsNotCopiedWhileAnotherDeletesItsRows`.
