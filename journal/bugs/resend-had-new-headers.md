# Across the upgrade, a resend had new headers, and old records the wrong epoch

**Found by** an outside tester of the operator's tools, who saw the first and suspected the second.

**Seen.** An `early` record that 0.3.0 had sent in an aborted transaction came again with the header `after_seq`. And in a pipeline that had been restored before its upgrade, the client gave one table's old records before another's earlier new ones.

**Cause.** The new headers began with the new nodes, which also make the end of the old journal's output again. The client took a record with no `epoch` for one of the first.

**Fix.** Only journal that 0.5.0 has written gives the headers `epoch` and `after_seq`. A merger keeps the latest epoch that has records without the header, and reports it as `unnamed_epoch`. The client places such records in that epoch.

**Turned down.** Naming only the epochs that begin after the upgrade. A shard that lost its checkpoints would then disagree with the others for good.

**Cost.** One field in checkpoints, and in the reports of such a pipeline. Histories from before the upgrade are still merged with the one that it was made in by `pos` alone.

**Tests.** `ConsumerFactsTest`, `ExactCutTest`.
