# A second fresh copy forgot the first one's deletes

**Found by** an independent tester (a model).

**Seen.** A keyless `debezium` table with a parked record got `resnapshot --fresh`. Before its deletes were out it was parked again, and got the command again. A sink then had 190 rows for the source's 90, and `verify` passed.

**Cause.** Only `Count.GivenUp` knew which records were owed, and `Count.Lost` replaced it. The second request went by the digest, which the first had cleared.

**Fix.** `Lost` keeps what it replaces: the owed records, and the doubt of a topic that could not be read back.
A lane also remembers the last debt that it has paid, as all of those deletes may be among the parked records.

**Cost.** Two optional fields in a lane's saved state.

**Test.** `SeqBaseTest.aSecondFreshCopyStillOwesTheDeletesOfTheFirst` and `aLaneThatIsSavedAsDamagedStillOwesItsDeletes`.
