# A slot that is dropped by hand can hide a restored Kafka (open)

**Found by** the developer of the fix for [a replaced slot](replaced-slot-was-forgotten.md), by reasoning.

**Seen** only in a test of the source: after the drop, it knows less than the relay had confirmed. If Kafka is restored to a moment between the two, that passes for a plain gap, and `seq`s are used again.

**Cause.** The slot's position is copied with each transaction of marks, so the copy lacks the confirmations since the last one.

**Tried.** Nothing. To write each position down before it is confirmed would take a commit for each, and the copy would still lack records that were emitted but not yet confirmed.

**Test.** `SlotPositionIT.theLastConfirmationOutlastsTheSlot`.
