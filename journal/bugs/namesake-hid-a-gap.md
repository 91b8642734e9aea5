# A namesake hid the gap of a forgotten table

**Found by** an outside tester of the client.

**Seen.** While FraudConsumer was down, a partition had a gap, was dropped and forgotten, and was made again. The consumer went on with no warning.

**Cause.** The client took the gap from the later table alone, and kept only the latest last report of each name and epoch.

**Fix.** It takes the highest gap of all tables that have had the name. One of a former history is cut off where the present epoch was first seen, so that it hides no later gap.

**Cost.** None. The fix is in the client, so that of 0.4.0 still misses such a gap.

**Test.** `EventsTest.aNamesakeHidesNoGapOfAForgottenTable` and `EventsTest.aForgottenTablesGapOfAFormerHistoryHidesNoGapOfItsNamesake`.
