# Rows over 32 MiB passed the read cap, and were read four times over

**Found by** an independent tester of load (a model).

**Seen.** Under a cap of 2 MiB/s such rows were read at up to 100. With no cap, 2,000 MiB of values left 9,000 MiB in `_blobs`.

**Cause.** Readers and `verify` went by the image, in which a blob is a reference of 90 bytes. So such a read showed no progress, the planner raced it again and again, and no rival noticed that it was cancelled.

**Fix.** A `RowSink` hears of a long row's bytes as they come off the socket, and of each piece that is stored. Pace, progress and cancellation go by those, and so does the size at which a table leaves a batch of small ones.
A repair beat once in 1,024 records of earlier output, whatever their size, and now goes by bytes too.

**Cost.** The planner now sees that the rows are huge, and gives such a table one reader at a time.

**Test.** `RowCollectorTest` and `LargeWritesIT.aReadTellsOfTheBytesThatBecomeBlobs`.
