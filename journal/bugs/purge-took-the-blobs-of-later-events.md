# `purge` deleted the blobs of the events that it kept

**Found by** an independent tester (a model), on real processes.

**Seen.** Rows over 32 MiB were written between an exclusion and its purge. Their events stayed, and their values were gone. The `resnapshot` that `purge` printed brought back only those of present rows, and with `copy = false` it was refused.

**Cause.** Nothing says which column a blob is of, so `purge` took all of the table's.

**Fix.** A blob goes only if none of the table's remaining records refers to it, in its own topic, its events topics or `early`. No `resnapshot` is needed any more.
A blob is stored before its record. So `purge` lists the blobs first, waits for the table's shards to pass the journal's end, and leaves the blobs of a table that is being copied for a later run.

**Turned down.** A position on each piece. Those that 0.8.0 has stored have none, and a copy's have no place in the log.

**Cost.** `purge` reads all remaining records of a purged table that has blobs.

**What remains.** The blobs of a transaction that the relay has stored and has yet to journal, at the moment of the listing, are not waited for.

**Test.** `LargeRowsIT.purgeDeletesTheBlobsOfAColumnThatIsExcludedLaterAndNoOthers`, which replaces one that asked for the `resnapshot`.
