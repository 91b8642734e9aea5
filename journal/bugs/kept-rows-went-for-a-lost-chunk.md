# Kept rows were truncated for a chunk that Kafka had lost

**Found by** the simulator (seed 70103 of 63cd7cd5).

**Seen.** A resend differed. In the replay the truncate was the last record at its position, and the old rows had gone with no copy at hand.

**Cause.** `LaneMerger` emptied the lane before it fetched the chunk.

**Fix.** It fetches first.

**Cost.** None.

**Test.** `KeptDebtTest.aChunkThatKafkaHasLostTakesNoRow`.
