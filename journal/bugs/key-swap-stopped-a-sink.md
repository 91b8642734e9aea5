# A primary key that was replaced in two commits emptied and stopped a JDBC sink

**Found by** an independent tester (a model).

**Seen.** `DROP CONSTRAINT`, and `ADD PRIMARY KEY` 5 s later. The sink had 0 of 1,001 rows, and its task failed for good at a record with no key. Behind Debezium it was exact.

**Cause.** The coordinator started the table in between. That deleted every key, and copied every row with a null one.

**Fix.** `AwaitedKeys` holds that start back for a minute. The table is `pending`, and its events go to `early`. If the same key returns, it is only repaired.
A first attempt waited only if the layout had changed, and passed its unit test. The script still failed, as a layout leaves the key out.

**Turned down,** by reasoning and without a trial:

- Keeping the former key's columns as the Kafka key. Rows may then share a key, so a sink or compaction would lose duplicates.
- Waiting until a key comes, or an operator speaks. A table that stays keyless would never be live again by itself.
- Waiting until the first write, which is when a sink behind Debezium fails. An idle table would stay `pending`, and a busy one would not wait at all.

**Cost.** A `debezium` table that loses its key for good is copied a minute later, and each new coordinator begins that minute again. Before it starts a keyless one again, the coordinator reads `schemas`.

**Still open.** A pause of over a minute does what 5 s did. Nothing in the source tells it from a key that is gone for good.

**Test.** `DealingsTest.noCopyComesBetweenTwoKeys` and `aTableThatStaysKeylessWaitsOnlyOnce`. `norIfTheSecondComesLate` is marked.
