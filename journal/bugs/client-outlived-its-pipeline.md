# A paused consumer went on into a new pipeline

**Found by** an outside tester of the client.

**Seen.** BillingMirror was frozen while the pipeline was destroyed and made again. It then dropped the new records as resends, and called its stale rows exact.

**Cause.** The pipeline's id was checked only at `open()`. A report whose `seq` lay below what had been delivered passed as whole.

**Fix.** The id is checked between each fetch and the delivery of what it brought. A lane that is ahead of its report is not exact, which also covers a Kafka that has gone back to a backup.

**Cost.** One request for metadata for each batch.

**Test.** `ExactCutTest`.
