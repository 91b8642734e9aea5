# A row that grew as it was encoded exhausted a small heap

**Found by** a reading of the manual's limits.

**Seen.** The insert of a row of 15 MiB of control characters ended a node of 256 MB with `OutOfMemoryError`, again after each start, in `json` and in `debezium`.
That was with the launcher's parallel collector. A `debezium` array of 30 MiB ended a node of 512 MB.

**Cause.** JSON needs six bytes for such a character, and a record was built in one array, which was copied each time it grew.
`debezium` also made several strings of an array or a `bytea`, and wrote each inexact value a second time to find out that it was.

**Fix.** A codec says where its output so far is final, and the batch's builder takes each megabyte over and compresses it. Arrays and `bytea` are converted in steps. The records' bytes are as before.

| option | why not |
|---|---|
| Fail the table by the size of the heap | A merger's output would depend on its node. |
| Measure first, and allocate once | An array of small decimals grows thirteenfold, which no heap of that size holds even once. |

**Cost.** A value of over 1 MiB is compressed and opened once more.

**Test.** `ResourcesIT.rowsWithinTheLimitEndNoNode`.

## When it is read again

**Seen.** A node of 256 MB died as it repaired a record of 90 MiB, and as it parked one of over 200.

**Cause.** Whatever took a batch apart opened each record whole, and a read copied it once more.

**Fix.** A large value stays in compressed pieces when a batch is split, parked, drained, scanned at a takeover or written again. A repair and `verify` must decode it, so they open it, but only up to a quarter of the heap. Beyond that they name the heap that it needs, and the repair is tried again, on any node.

**What is left.** With no larger node that repair waits, and so does that of another table in the same partition of a shared topic. Decoding in a stream would end that, and was not tried.
With compression off, a record of over half the heap makes its shard wait in the same way.

**Test.** `ResourcesIT.aRecordThatHasGrownPastTheHeapIsParkedAndDelivered` and `theRepairOfARecordThatHasGrownWaitsForALargerHeap`.
