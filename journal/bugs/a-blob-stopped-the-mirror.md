# One row over 32 MiB stopped BillingMirror

**Found by** an independent tester (a model).

**Seen.** `invalid byte sequence for encoding "UTF8": 0x00` at each start.

**Cause.** It stored the blob's reference as the value.

**Fix.** It streams such a row from Kafka through `COPY`.

**Cost.** None.

**Test.** `MirrorTableIT.aRowWithABlobGetsItsValueAndCanBeDeleted`.
