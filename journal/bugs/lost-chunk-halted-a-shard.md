# A lost chunk halted its whole shard

**Found by** the simulator, in 7 of 100,000 seeds, once its oracle no longer excused that.

**Seen.** Kafka lost a staged chunk after its rows were committed. The shard's next owner halted, as it could not replay up to the last commit.

**Cause.** A commit between transactions saved the state if it had a chunk. Three kinds of commit did not:

- One inside a long transaction that followed the chunk.
- One inside the high mark's own transaction, if a batch ended there.
- One with a chunk that had no staged rows, and took them all from an archived window.

**Fix.** No commit has a chunk that its state lacks. The merger saves before any transaction that a batch leaves open, and stops within the batch for that.
A checkpoint then names that batch's offset, and a successor's cursor passes over its first part. It commits nothing inside a high mark's transaction, and an archived window counts like staged rows.

We turned two others down. A replay that goes on without the chunk cannot know what its lane did next, or what that did to its siblings. And a relay that ends each batch at a high mark would leave the rule to another process.

**Cost.** One more checkpoint where a long transaction follows a chunk. If a relay dies between a high mark and its commit, that shard's output waits for the next relay.

**Test.** `UnsavedChunkTest.theLossOfAnUnsavedChunkStopsNoShard`, unmarked and unchanged, and `theLossOfAnUnsavedChunkDoesNotStopItsTable`. The other two kinds have `LostChunkTest.aLostChunkWhoseTransactionEndsInALaterBatchStopsOnlyItsTable` and `LongWindowTest.anArchiveIsNotNeededAgainForACommittedChunk`. All four failed without the fix.
