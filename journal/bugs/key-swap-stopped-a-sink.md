# A primary key that was replaced in two commits emptied and stopped a JDBC sink

**Found by** an independent tester (a model).

**Seen.** `DROP CONSTRAINT`, and `ADD PRIMARY KEY` 5 s later. The sink had 0 of 1,001 rows, and its task failed for good at a record with no key. Behind Debezium it was exact.

**Cause.** The coordinator started the table in between. That deleted every key, and copied every row with a null one.

**Fix.** `AwaitedKeys` holds that start back for a minute. The table is `pending`, and its events go to `early`. If the same key returns, it is only repaired.
A first attempt waited only if the layout had changed, and passed its unit test. The script still failed, as a layout leaves the key out.

That left three holes. A pause of over a minute did what 5 s had done. A leaf in its root's topic moves when the root loses its key, and its new lanes did not wait. And a gap lasted for as long as the wait.

**Second fix.** A sink behind Debezium meets a null key only if a row is written in between. Ours now meets none: the catalog records each start's `SinkKey`, and a keyless start keeps it, with its dealing (`LostKeys`).
We had turned that down, as rows may then share a key. But the merge still counts them, a keyless table is never compacted, and such records have the header `former_key`, by which Tidemark reads them back as keyless. The next key deletes and copies every row, so a sink ends exact.
The wait now only spares a copy, so a table with a gap skips it.
A large partitioned table gets its next key leaf by leaf, and such keys would name their leaf until the root had one too. One that includes the root's former columns now does not.

On real processes, the rows were then deleted after a minute while `ADD PRIMARY KEY` still held its lock, so no copy could follow. The wait therefore also outlasts the transactions that are open at its end.

**Turned down,** by reasoning and without a trial:

- Waiting until a key comes, or an operator speaks. A table that stays keyless would never be live again by itself.
- Waiting until the first write, which is when a sink behind Debezium fails. A busy table would not wait at all.
- A repair in place of the deletes. A keyless repair orders its deletes and reads by whole rows, so a sink could lose an updated one. Our first version still repaired such a table after a gap or a truncate, which an independent reviewer (a model) objected to. It is now emptied and copied.

**Cost.** A sink that goes by key no longer stops at a table that stays keyless, and has one row for each former key. It lacks rows while the keyless copy runs, and a scan gives way to `CREATE INDEX CONCURRENTLY`.
The first coordinator after an upgrade writes one record to the catalog for each keyed `debezium` table.

**Still open.** If the former key's column is dropped or renamed too, records have no key. No true key exists for a dropped column, so only a stop for an operator could spare the sink.

**Test.** `JdbcSinkIT.itOutlastsAPartitionedTablesTimeWithoutAKey`, and in `DealingsTest`: `noCopyComesBetweenTwoKeys`, `norWhileTheSecondIsBeingBuilt`, `ifTheSecondComesLateItsRecordsKeepTheFirst` and `aGapDoesNotWaitForAKey`. `aSinkAlsoOutlastsTheLossOfTheKeysColumn` and `FormerKeyTest.theSinkHasBothRowsOfOneKey` are marked.
