# Exact records were written on top of a hole

**Found by** an outside tester of brokers.

**Seen.** A table's partition was put back to an older copy. The next owner went on after the lost records, with no `truncate`.

**Cause.** A saved offset beyond the end only made the partition doubted, and the doubt was dropped if no record was made again. With transactions no offsets were saved at all.

**Fix.** Every commit saves where its records end. An owner whose records land below that stops before it commits. A successor expects a commit marker just before the saved offset, and otherwise gives the partition's tables a gap from position 0, a `truncate` and a fresh copy. Committed records beyond the offset show that the checkpoints went back, and are left out like a tail.

**Turned down.** Comparing only the ends: aborted records can fill the partition up again. Saving the offsets of the commit before: it is free, but misses the last commit, which is the likeliest to be lost.

**Left.** An idle table's loss shows only at its next write or takeover. Holes in `early` and in dropped tables' topics have [a file of their own](holes-in-early-and-dropped-topics.md). Plain batches are seen before their answer can show the hole.

**Cost.** A commit with output takes one more replicated write. A takeover reads the last aborted transaction. The checkpoint's format is that of 0.4.0, with an empty list of producers.

**Test.** `PartitionGoesBackIT`, and the simulator's fault `OUTPUT_GOES_BACK` with two planted shortcuts.
