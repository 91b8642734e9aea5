# A replaced slot's position died with its relay

**Found by** an outside tester of the fixes for restores.

**Seen.** A relay replaced a lost slot, and died before it had written to Kafka. If the source had restarted, tables then got a `truncate` where a repair would do. If Kafka had been restored, old seqs went to other records.

**Cause.** The slot was the only record of what relays had confirmed, and after the drop that was only in memory. A slot that was dropped over tampering or undecodable log left no record at all.

**Fix.** Each transaction of marks copies the slot's position into a sequence, and a relay writes it to a second before it drops the slot. The second stands for the slot until a later one is seen.
The first is a lower bound, which shows [a restored Kafka](restored-kafka-reused-seqs.md) and limits [what a timeline proves](restore-passed-for-a-gap.md). A third names the database, so a dump carries no position along.

**Turned down.** The catalog as the place: it could not say which copy of the source the position holds for. Letting the lower bound vouch for the source: a restored base backup would then get no new epoch.

**Cost.** Three sequences, and with each mark a look at the slot and at most one small record in the log. The gap after a failover begins at the last confirmation that the new primary knows of, which can be a few seconds before the logs part.

**Test.** `WentBackIT`.
