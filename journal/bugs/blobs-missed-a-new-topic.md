# An open `Blobs` missed the pieces in a topic that was made again

**Found by** an independent tester (a model), by reading.

**Seen.** Only in a unit test: it said that the topic lacked a piece which it had.

**Cause.** It searched from offsets of the former topic.

**Fix.** If it finds no first piece, it forgets its offsets and searches from the start.

**Cost.** A blob that is truly gone costs a reading of the whole topic.

**Test.** `BlobsTest.aBlobIsFoundInATopicThatWasMadeAgain`.
