# The store doubled rows after a full disk

**Found by** an independent tester (a model).

**Seen.** A flush met a full disk, the disk was enlarged, and the store was restarted. A row that had been inserted once was there twice, or the store never started again.

**Cause.** RocksDB recovers from a full disk by itself, and then flushes every memtable. Those rows were on disk with an older checkpoint, so recovery applied their commits again.

**Fix.** `RowStore` refuses RocksDB's recovery, for a full disk and for any other error. The next look at the flush throws, which ends the store.

**Cost.** The store exits at a full disk even if it is idle, and must be started again.

**Test.** `FullDiskTest`, which has one file of the flush lead to `/dev/full`. Its first draft wrote a row after the flush and passed without the fix, as RocksDB refuses that write. The doubling itself needs a commit during the flush, and is shown only by the tester's script.

**A failed attempt.** Learning of the error from the listener's `onBackgroundError`: it never reached Java for a flush with no write-ahead log, and the store hung. It now goes by RocksDB's count of such errors.
