# Without the right to alter the cluster, a lost marker stopped its shard

**Found by** a reading of the journal and the manual.

**Seen.** The shard started over for ever, and the record stayed hidden.

**Cause.** Writing a marker directly needs that right.

**Fix.** Where it is refused, the successor has the coordinator write the marker, by an empty transaction over those partitions that ends as the lost one did. A fence by another node would abort that. So it runs at least two producer epochs up, where a successor recognises it, and either node then declares the shard's output lost instead of guessing.

**Cost.** A node that dies within those two requests costs its shard a `truncate` and a fresh copy. If the producer epochs run out just then, the right is still needed.

**Test.** `LostMarkerWithoutAlterIT`.
