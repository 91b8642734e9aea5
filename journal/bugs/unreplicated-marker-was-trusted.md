# A marker was trusted before it was replicated

**Found by** an outside tester of Kafka faults.

**Seen.** A table's followers died during a commit, and then its leader stopped. The record hung, and a later takeover aborted it, with no gap.

**Cause.** A commit counted as settled once the leader showed no open transaction. The leader shows that as soon as it has appended the marker, and the coordinator does not send it again to a partition without a leader.

**Fix.** Owners and successors go by the last stable offset, which passes a transaction only when its marker is replicated.

**Turned down.** Looking again once the coordinator has completed. A leader that comes back alone can still show a marker that its followers lack.

**Cost.** With transactions, the next one waits for one more replication. The coordinator made it wait for that already.

**Test.** `UnreplicatedMarkerIT`.
