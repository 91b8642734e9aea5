# A moved row's delete came after its return

**Found by** an outside tester of this release's fixes.

**Seen.** A row moved between two partitions that share a `debezium` topic, and kept its key. If the transaction wrote another row to the new partition, a sink that goes by key lost the moved one.

**Cause.** A lane holds its latest record back until it knows whether that is `last`. The other lane's records overtook it.

**Fix.** At a commit, held deletes go first. If the row's return has been sent by then, the row is restated after the delete, as an update that changes nothing. Journal that 0.4.0 wrote is merged as it was.

**Turned down.** Keeping the order. All that follows a held delete would wait for the commit, and a large transaction could then not be emitted in parts. Sending the delete at once, which leaves its lane with no `last` record.

**Cost.** One more record for such a row. Within the transaction, the sink sees the row, loses it and gets it again.

**Tests.** `SharedKeysTest`, `SharedKeysIT`.
