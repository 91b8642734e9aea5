# Early events lost their place in a transaction, and had its last schema

**Found by** an outside tester of the client, as two bugs.

**Seen.** During a copy, an insert, two updates and a delete of one row came as update, delete, insert, update. An early event before a rename of a column had the new name in `schema()`.

**Cause.** Only `pos` tied `early` to the table's topic and to `schemas`, and a transaction has one `pos`.

**Fix.** An early record has the header `after_seq`, and a schema has `early_seq`. The client delivers an `arrow` record in parts if an early one lies inside it.

**Turned down.** Sending the rest of the transaction to `early` as well. A truncate cannot go there, and a replay would not match what 0.4.0 had sent.

**Cost.** One header. Records of 0.4.0 keep the old order. If two tables of a shared topic are being copied and one transaction changes both, the client may hold that transaction's early records beyond its memory limit.

**Tests.** `EventsTest`, `ConsumerFactsTest`, `OrderingHeadersIT`.
