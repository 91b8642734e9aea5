# The key check restated tables that were no partitions

**Found by** an outside tester of this release's fixes for consumers that go by key. No release had it.

**Seen.** With one `debezium` topic for a schema, a partition was dropped, and a plain table that had an equal key emitted an update for every row. If its oldest records had expired, it failed.
In another case a partition had been replaced, and the old one was kept, detached. A repair of the new one deleted a row, and the sink's other rows went back to their old values.

**Cause.** The [key check](late-deletes-removed-live-keys.md) knew only what each table was when it was placed. It took any table without parents for one that would be attached, and a detached one for a partition.

**Fix.** The check lists the source's tables. It compares only those that have the same root, now or when they were placed, and only one that is attached now restates its rows.

**Turned down.** Comparing columns, as unrelated tables can have the same ones. Restating only the lost keys, which would not keep a plain table out, and needs a mark of unlimited size.

**Cost.** One listing for each check. A table that was placed without parents [needed a rule of its own](attached-partitions-are-no-siblings.md).
A partition that is detached between the check and its restatement still restates its rows.

**Tests.** `SharedKeysIT.aPlainTableAndAPartitionWithEqualKeysLeaveEachOtherAlone` and `aDetachedPartitionsRowsDoNotOverwriteItsSuccessors`.
