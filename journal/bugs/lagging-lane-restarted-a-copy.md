# A new coordinator started a table again while one of its shards lagged

**Found by** the simulator, once its oracle asked for a cause of each repair: 1 seed in 2,000.

**Seen.** A table with three `partitions` was being copied, and nodes fell silent for a while. Its lanes began again, though nothing was lost.

**Cause.** A coordinator leaves a table alone until all its shards have passed its last mark, but its successor does not know that mark. It saw
one lane still pending, and wrote a start that was based on the other lanes' newer generation, so all of them obeyed it.

**Fix.** A table with several lanes is left alone until each of its shards has reached the newest generation of any.

**Cost.** None, as a start needs every shard anyway.

**Test.** `LaggingLaneTest`.
