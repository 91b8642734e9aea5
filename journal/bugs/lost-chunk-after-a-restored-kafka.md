# A lost chunk and a restored Kafka used a seq twice

**Found by** the simulator, in seed 26001892 of d2c146a8. It has not been shown on real processes.

**Seen.** Kafka was restored to a moment when the journal had a high mark that the merger had not committed, and then staging was lost. A change came in `early` under a `seq` that had stood for another before the restore.

**Cause.** A successor passes over a lost chunk if the topics hold no record from its high mark on. A restore takes such records away, and the merger learns of it only at the next relay's first batch, after the rest of the restored journal.
Without the chunk, that rest gave other records than the first time. The fault came with [reading lost chunks again](lost-chunk-truncates.md), so no release has it.

**Wrong guess.** The seed had also lost checkpoints and journal. Neither played a part.

**The reverse order** failed seed 30089636 of 6e546ed2. The backup had the chunk, Kafka lost it, the merger passed over it, and the restore brought it back. In seed 30097746 the backup lacked it, but a reader staged the same bytes at the same offset after the restore.

**Fix.** Before it takes or passes over a chunk from before its takeover, the merger reads on to the first batch that was written since (`RestoreLookahead`). If a batch up to there tells of lost journal, it goes on from that batch, as after any loss of journal.

**Failed attempts.** Waiting only at a lost chunk left the reverse order open. Giving up only the chunk's table cost it two truncates, one at the chunk and one at the restore, which the oracle refused.
Aborted records beyond the high mark cannot spare the wait, as a successor may have written them after the restore.

**Cost.** A shard that is taken over with a chunk in its journal waits there for the relay's next batch, and so for the source if that is down. It reads its backlog twice.
After a restore, the changes and requests in the restored journal from that chunk on are lost with the gap.

**Test.** `LostChunkAndRestoredKafkaTest`.

**What leaves no sign.** A restore to a copy that is [younger than the last confirmation](restored-kafka-reused-seqs.md) cannot be noticed, so this does not cover a chunk that was lost in that moment.
