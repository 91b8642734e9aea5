# A late marker, a death and an election stopped a shard (open in part)

**Found by** a developer (a model), by reading.

**Seen** on a real broker, with the marker written by hand. The successor took the records ahead of the checkpoints for a sign that those had gone back.

**Cause.** It left such records out only if the checkpoints had kept their leader.

**Fix.** It also does if an intent for each of those partitions follows the last commit, and each has one unbroken write. That shows whose records they are.
If Kafka has lost just that transaction's checkpoint instead, the same is right: the merger makes them again, and the shard stops unless their hash agrees.

**Cost.** None.

**Still open.** A write has no intent if it is its partition's first, or follows an expired marker, so the shard still stops there. It does too if two late markers lie in one write.
Going by the hash alone would close those, but would also go on from checkpoints that have lost many commits, whose reports and schemas would come again. No time was left to leave those out too, and a late marker can repeat one as well.

**Test.** `TornCommitIT.anElectionAfterALateMarkerStopsNoShard`. `anElectionAfterALateMarkerAtAPartitionsFirstWriteStopsNoShard` and `aSchemaThatALateMarkerHasCommittedComesOnce` are marked.
