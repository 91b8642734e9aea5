# A dropped slot hid a restore of Kafka

**Found by** a developer (a model), by reading, and reproduced on real processes.

**Seen.** Kafka was copied, two inserts were emitted, the node was killed within 0.3 s, and the slot was dropped. After the restore, the `seq`s 1 and 2 came again with other rows, and `--wait-live` exited 0.

**Cause.** The slot sends lost batches again, or shows that they were confirmed. Without it only the last heartbeat's note is left, and records are emitted before that.

In the other history the relay dies just before it appends those inserts, the broker restarts, and the slot is dropped. Both sides then hold the same bytes, and all three faults were called healed.

| option | verdict |
|---|---|
| Note each confirmation in the source first | It closes nothing, as records are emitted before they are confirmed. The marked test asked for just this, and was replaced. |
| Note each commit before its append | The note is the same in both histories. |
| Let `seq` jump at the gap | Consumers would still hold the lost rows, which no repair can subtract. |
| Begin a new epoch unasked | Right in both histories for `json` and `arrow`, but `debezium` sinks would have to be emptied. `on_lost_history = "restart"` now does it for those who want it. |
| Emit only what the source knows to be journaled | It closes the case. But each commit waits for another write to the source and another append, and output stops when the source does. Not built. |
| **Stop unless something vouches for Kafka (chosen)** | It narrows the fault model. |

**Fix.** A relay halts for `--accept-gap` if no slot has a relay's position, the new slot begins above a shard's head, and neither of these holds:

- Some partition of the journal has had one leader since its last confirmed batch. A restore gives each a new one. (The first version went by the first batch, which a copy can keep for long after a restart.)
- This process wrote the journal's last batches, and each partition still ends where Kafka had acknowledged them.

The binding records which gap the operator was asked about, so the answer holds for that one only.

**Cost.** A dropped slot, or a failover to a standby that has none, now needs that command if every partition of the journal got a new leader while no relay worked, and the next relay is another process. With `up`, that is any `down` and `up` around it.
Before Kafka 4.0 a restart need not show, so there another process is enough.

**An expired log** hid the same restore, if that went back to after the last confirmation. 0.7.0 went on there, as a long outage of Kafka is the usual cause of an expiry and leaves the same bytes.
But going on could use `seq`s again, with default settings and in silence. Since 0.8.0 the same rule holds for every gap: a void slot's position vouches for the source, and not for Kafka.
An outage that the relay's process outlives still heals, as does an expiry beside a Kafka that kept a leader.
`RestoreDetectorTest.anExpiredLogHaltsUntilItsGapIsAcceptedIfKafkaMayHaveGoneBack` replaced a test that demanded the opposite.

**What is left.** A node cannot vouch for an append that got no answer, or for a relay that it never heard of. It misses a restore that takes only those.

**Test.** `DroppedSlotIT`, `JournalGoesBackIT`, and `RestoreDetectorTest.aLostSlotHaltsUntilItsGapIsAcceptedIfKafkaMayHaveGoneBack`. The simulator never joins a restore of Kafka with a lost slot.
