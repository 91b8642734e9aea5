# One large transaction in `arrow` ended every node, at every start

**Found by** an independent tester (a model).

**Seen.** A node of 256 MB died in a load of 1.5 million rows of which a few went to a second partition, and in one update of 1,000 partitions.

**Cause.** An `arrow` record gathers up to 256 KiB of a lane's changes. Those [were views](backfill-kept-journal-batches-alive.md), and even as copies nothing counted them. Nor did anything count each lane's last change, which waits in every format, unless it had over 4 KiB.

**Fix.** Both are `WaitingChanges`. After each batch that leaves a transaction open, the merger adds them up, and spills all if they exceed half its budget. That half otherwise folds a window, which only a chunk's short transaction does.

Ending the records early would have needed no disk. But the cuts would then depend on the heap, and a resend must have the same records.

Each lane also kept the buffer in which it had last cut a repair's rows anew, of up to a megabyte. It now lets go of that.

**Cost.** A transaction that exceeds the budget is written to the spill disk once more, and stays there until it ends.

**Tests.** `MergerMemoryTest`, which also compares the records with those of a merger that never spills, and `WaitingChangesTest`.
