# One poll could return hundreds of megabytes of `arrow` rows

**Found by** an outside tester of the client.

**Seen.** 334 MiB of repetitive text in one batch.

**Cause.** A batch was limited by its records' compressed size.

**Fix.** It is limited by the changes that they open to.

**Cost.** Smaller batches.

**Test.** `BatchSizeTest`.
