# A large enum killed every node

**Found by** an independent tester (a model).

**Seen.** With 24 partitions that had an enum of 11,000 labels, each coordinator ended with "a mark is over 16777216 bytes".

**Cause.** Fingerprints went twenty to a mark whatever their size, and nothing limited a start.

**Fix.** Fingerprints that do not fit together get a mark each. A table whose start is over 15 MiB fails, and says why.

**Cost.** Each start is encoded once more.

**Test.** `TableReconcilerTest.tablesWithLargeEnumsStartAndOneThatFitsNoMarkFailsAlone`.

**Still open,** by reading. A single fingerprint over 16 MiB, which takes over 100,000 labels, is not logged, so only the triggers tell of that table's DDL. The relay passes over a trigger's message of that size.
