# A lost chunk was rebuilt from no record, and a seq had two contents

**Found by** the simulator, in one seed of 100,000. No release has it.

**Seen.** Staging was lost, and a merger passed a chunk over and sent the rows of a later read. It died before its commit. Its successor sent other rows under the same `seq`s, which a consumer that reads aborted records would skip.

**Cause.** A successor [rebuilds a lost chunk](lost-chunk-truncates.md) from aborted records and the window, and takes the hash for proof that its predecessor took the chunk. If all its rows were deleted during the read, the window alone gives that hash. So the successor covered the range, and refused the later read.

**Fix.** A chunk is rebuilt only if there is an aborted record of it.

**Cost.** Such a chunk costs a `truncate`, like any lost one that an owner may or may not have taken before it died.

**Test.** `LostChunkTest.oneWhoseRowsWereAllDeletedIsNotRebuiltFromNoRecord`.
