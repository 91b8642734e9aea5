# A takeover under load found no checkpoint

The outside check paused the relay's node at 60,000 writes/s, while hundreds of small tables were being copied. One shard then never moved again, in both of its runs, and in one of mine. `status` said that Kafka had lost the checkpoints. Nothing was lost, and 0.7.0 went on.

**The cause** was in [partial checkpoints](../partial-checkpoints.md). A sender that is behind joins its waiting commits into one Kafka transaction, which can then hold a partial state and a later whole one.
A new owner gathered each transaction's records in a hash map, which lost their order. It laid the old partial state over the new whole one, saw that they did not fit, and took that for a loss.
A torn transaction with a whole state and a later partial one had the same flaw: only the partial one was written again.

**The fix.** One rule, that a whole state replaces the partial one before it, now holds within a transaction as it did between them. A torn transaction is finished with the join of its two states.

**Why no test saw it.** It takes a state of over 32 KiB, a sender that is behind, and a takeover before the next save. `PartialCheckpointsIT` did not meet all three, and the simulator's shard log does not run this reader.

`CheckpointsTest` has three new cases, of which two failed before the fix.
