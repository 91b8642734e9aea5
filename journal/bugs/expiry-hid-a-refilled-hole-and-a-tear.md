# An expiry hid a refilled hole, and a torn commit

**Found by** reading, and listed as two known issues of 0.7.0.

**Seen.** No merger ran for longer than a topic's retention. If Kafka had lost the partition's last commit and the intent of the write that refilled it, the table went on without those records.
If the partition had the only commit marker of a torn transaction, its records came twice.

**Cause.** The takeover read missing evidence as good news.

**Fix.** [The table fails](../expired-evidence.md) wherever either can have happened.

**Cost.** It also fails in the harmless histories that look the same.

**Test.** `RefilledHoleTest.aHoleThatIsFilledExactlyIsKnownThoughKafkaHasLostTheIntent` and `TornCommitIT.aTableFailsIfItsPartMayHaveBeenTheOnlyCommittedOneAndHasExpired`.
