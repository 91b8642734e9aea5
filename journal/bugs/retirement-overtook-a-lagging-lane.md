# A kept table was retired before one of its shards had reported a gap

**Found by** the simulator (family seed 18122 of 2a0d820c).

**Seen.** A gap hid a rename from one lane of three. The other two were emptied, and its rows stayed, with an `error`.

**Cause.** The retire mark empties all lanes if the reports show that. But the third shard was behind, so its report had no gap yet. The gap then gave it the generation that the mark was based on.

**Fix.** After a gap, a kept table is retired only once all its shards have come as far as that generation.

**Cost.** A shard that is behind delays that retirement in the others.

**Test.** `LaggingLaneTest.aKeptTableIsRetiredAfterAGapOnlyOnceEachShardHasMetThat`
