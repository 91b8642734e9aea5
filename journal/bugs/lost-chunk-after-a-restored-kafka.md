# A lost chunk and a restored Kafka used a seq twice

**Found by** the simulator, in seed 26001892 of d2c146a8. It has not been shown on real processes.

**Seen.** Kafka was restored to a moment when the journal had a high mark that the merger had not committed, and then staging was lost. A change came in `early` under a `seq` that had stood for another before the restore.

**Cause.** A successor passes over a lost chunk if the topics hold no record from its high mark on. A restore takes such records away, and the merger learns of it only at the next relay's first batch, after the rest of the restored journal.
Without the chunk, that rest gave other records than the first time. The fault came with [reading lost chunks again](lost-chunk-truncates.md), so no release has it.

**Wrong guess.** The seed had also lost checkpoints and journal. Neither played a part.

**Fix.** Before it passes over a chunk from before its takeover, the merger reads on to the first batch that was written since (`RestoreLookahead`). If any batch up to there tells of lost journal, the table gets a jump and a `truncate` at the chunk.

**Cost.** Such a shard waits for the relay's next batch, and so for the source if that is down. A successor fetches twice the chunks that were waiting at its takeover.

**Test.** `LostChunkAndRestoredKafkaTest`. The seed passes on its commit with the fix.

**Still open.** The reverse order: a backup has a chunk and its uncommitted high mark, Kafka loses the chunk before the merger takes it, and the backup is restored. The chunk then takes `seq`s that other records have had, until the `truncate` that follows the restore.
Nothing in the restored Kafka shows that loss, so the fix above is never set off. Two remedies were considered and not built. Every takeover in a copy could wait for the relay, which stalls output that needs no source. Or every lost chunk could cost a `truncate` again.
`LostChunkAndRestoredKafkaTest.aChunkThatTheBackupBringsBackDoesNotTakeTheSeqsOfOtherRows` is expected to fail.
