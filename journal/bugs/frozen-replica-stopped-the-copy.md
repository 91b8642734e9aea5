# A frozen replica of the store stopped the copy

**Found by** an outside tester of the operator's tools.

**Seen.** The table was not live a minute later, with no warning.

**Cause.** An open connection waited 120 s, and the limit of 5 s was the replica's own to enforce.

**Fix.** After 5 s of silence the client opens a second connection, and gives up unless the replica greets it within 5 s. A long scan is thus still waited for.

**Cost.** While the replica stays frozen, each reader loses 5 s in every 15 to trying it again.

**Test.** `FrozenReplicaIT`.
