# A slot that is dropped by hand can hide a restored Kafka

**Found by** the developer of the fix for [a replaced slot](replaced-slot-was-forgotten.md), by reasoning.

**Seen** only in a test of the source: after the drop, it knows less than the relay had confirmed. If Kafka is restored to a moment between the two, that passes for a plain gap, and `seq`s are used again.

**Cause.** The slot's position is copied with each transaction of marks, so the copy lacks the confirmations since the last one.

**No fix is possible** that keeps a plain gap free of a `truncate`. No record in the source can close it. Take a relay that has sent a transaction and dies before it tells the source, whose slot is then dropped.
Either Kafka never stored the transaction, or it did, emitted it, and was restored to just before. The source and Kafka are the same in both cases. The first is a plain gap,
and in the second its `seq`s have been used. Only a `truncate` at every gap would be safe, and that would empty every table whenever the log expires.

Writing each position down before it is confirmed would pass its marked test, at up to 20 commits a second. But it would only narrow the stretch from a heartbeat's interval to two rounds of the relay.

**Later** it [became a stop](dropped-slot-hid-a-restore-of-kafka.md), and `DroppedSlotIT` replaced that test.
