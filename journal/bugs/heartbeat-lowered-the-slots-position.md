# A heartbeat lowered the record of what relays had confirmed

**Found by** an outside tester who read the fix for [a replaced slot](replaced-slot-was-forgotten.md).

**Seen** only in a test, which puts an earlier copy of the slot in its place. A restored Kafka could then go unnoticed.

**Cause.** A crash takes a slot back to where it was last saved, and the next mark copied that position over the later one.

**Fix.** Within one database the later position stays.

**Cost.** None.

**Test.** `SlotPositionIT.aSlotThatHasGoneBackLowersNoPositionOnRecord`.
