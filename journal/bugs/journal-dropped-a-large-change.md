# A change that the journal's topic refused cost other transactions their events

**Found by** an independent tester (a model), who followed up what [an earlier fix](lowered-size-limits.md) had admitted.

**Seen.** With Kafka's default limit of 1 MB on all topics, one insert of 2 MB had no event. Nor had 50 small ones of its transaction, and 40 to 67 of other transactions.

**Cause.** A batch was one record. The relay replaced a change that did not fit by a stub, at which the lane stopped following its table until the next start mark.

**Fix.** `BatchParts` cuts every batch of over 640 KiB into records, whatever the limit is, so the relay need not know it. Parts count only if they directly follow each other.
Thus no checkpoint lies among them, and a merger needs no saved state for them. A relay whose parts get other offsets, by a retry or by a rival's write, starts over before it sends more.

My first version made a large batch's array at its first part, under the node's lock for large rows. An independent tester (a model) showed two faults in that. With a slow Kafka each shard in turn
kept such an array, and the node ran out of memory. And a dead relay's parts held the lock for 5 s. So those parts now wait on disk, and the lock is taken at the last.

| option | why not |
|---|---|
| Parts only after a refusal | A second path, which would hardly ever run. |
| Joining parts across other records | A successor would have to begin at the first part of any open batch, and a dead relay's would stay open for ever. |

**Cost.** A large batch takes a round trip for each part. One of several megabytes passes through the merger's disk. It is now compressed, like any other. Earlier releases cannot read such a journal.

Under a hosted cap such a change is now parked, so its table needs `resnapshot --fresh` where it healed by a gap. `HostedKafkaIT` runs that command now. `SlowLinkIT` joins the parts, so no single record of it outlasts the time-out any more.

**Test.** `SizeLimitsIT.theJournalTakesABatchOverTheBrokersLimit` and `theJournalTakesABatchOverItsOwnLimit`, which replace two that demanded the refusal. `BatchPartsTest`.
