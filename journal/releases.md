# What each release changed and fixed

The [changelog](../CHANGELOG.md) has what a user must do. These are the full lists, as they stood at each release.
[bugs/](bugs) has the causes.

## Wrong rows that 0.4.0 could leave

The upgrade does not mend what is in the topics already. **`tidemark verify` finds wrong rows, and `tidemark resnapshot TABLE` mends them.** Add
[`--fresh`](../docs/commands.md#fresh-copies) if it asks for that. 0.4.0 could leave wrong rows, even marked `exact`, after any of these:

- A grant changed while a table without a key was scanned.
- DDL ran above `READ COMMITTED`, beside an open change of one of the table's types, or while Tidemark's materialized views were being refreshed.
- An object was renamed that a `reg…` value inside another type names.
- `exclude_columns` was edited, and DDL ran before all nodes had restarted.
- Brokers crashed during a commit, a partition lost its last records, or Kafka was emptied or restored.
- The source was restored, or a former primary came back.
- DDL ran, or a table's capture began, while the replication slot was being made.
- A standby was promoted with a slot that it had just begun to sync, or that a cluster manager had just copied.
- A table went from `debezium` to another format with `resnapshot --fresh`.
- A compacted table had keys that [looked alike](../docs/formats.md#the-debezium-format).

## 0.5.0

### Changed

- Copies give way sooner, and so can take longer. Beside writers, [the brake](../docs/cluster.md#load-on-the-source) starts at 8 MiB/s, can go down to 4, and holds a cut for six minutes. Beside a slow Kafka, a shard [rests](../docs/copying.md#order) for up to 16 s between chunks.
- `purge --yes` [waits](../docs/commands.md#purge) until the brokers have saved the deletion, which takes a minute with Kafka's defaults. A broker's crash could bring the records back.
- On one machine, a copy of one table is [slower](figures-0.5.0.md#on-one-machine) than with 0.4.0.
- All output goes in transactions by default. Outside them, a replaced merger's late request could give a `read_committed` consumer a record twice.
- The log is decoded without streaming, which could go wrong after a rollback to a savepoint. A commit of 3 million rows then [delayed other tables](../docs/postgresql.md#large-transactions) by 16 s, in place of 4.
- An [exclusion](../docs/configuration.md#excluded-columns) belongs to the column, not to its name, and is kept in the catalog. Taking a column off the list has its effect once all nodes have restarted.
- DDL that the triggers cannot log is [refused](../docs/schema-changes.md#when-ddl-is-refused), where it went through unseen.
- Records of changes that 0.5.0 has journaled have the [headers](../docs/formats.md#headers) `epoch` and `after_seq`, `schemas` has `early_seq`, and `progress` has `unnamed_epoch`, `shard_count`, `roll_call` and `paused`.
- A consumer of all tables' rows waits for the roll call, which adds a few tenths of a second.
- New partitions of one table that share a `debezium` topic also share their shards. So do all new tables in a `debezium` topic that a section spells out.
- A table that becomes partitioned, or plain again, [fails](../docs/configuration.md#topic-names) if it cannot keep its topic. It used to go on in a topic with a suffix.
- Under `on_drop = "keep"`, a change that has a table copied again gives a repair, or a `truncate` when the copy starts, and none at the DDL.
- A kept table that was not `live` at its drop is [retired with an `error`](../docs/formats.md#dropped-tables), as its rows may be incomplete.
- Changing `decimal_strings` deletes the rows of the tables concerned, and copies them again.
- Tables' topics and `early` get a `segment.index.bytes` of 3 MiB, also those that exist. With 128 KiB, segments closed at about 50 MB.
- `seq` jumps at the `truncate` that follows a restore of the source, as Kafka may have been restored too.
- The gap after a failover can begin a few seconds before the logs part.
- Tidemark's schema has [more objects](../docs/postgresql.md#what-tidemark-creates), among them a table for requests such as `pause` that are on their way.
- An error that stops PostgreSQL's decoding at one place for an hour [costs a gap](../docs/postgresql.md#log-that-postgresql-cannot-send), where it stopped output for good.
- `destroy` reads every topic whole, to find other programs' records, and visits every host of `source.url`.
- `/healthz` fails on every node that cannot reach the source or a broker.

### Fixed

Wrong rows and ids:

- A new replication slot could miss DDL that committed while it was being made, and then lose changes or give them the wrong columns.
- A slot that a cluster manager had just copied to a standby could skip commits after the promotion. It now [gives a gap and a repair](../docs/standbys.md#losing-no-event).
- So does a slot that PostgreSQL had just begun to sync, which could miss DDL. For that, the administrator who runs the set-up script must be a superuser or a member of `pg_monitor`.
- A scan lost rows, or counted them twice, if a grant changed under it.
- A committed record could be aborted later, with no gap, after brokers had failed during its commit.
- The triggers missed DDL above `READ COMMITTED`, beside an open `ALTER TYPE`, and while their views were locked.
- They also missed `ALTER TYPE … CASCADE` for a column that has the row type of a typed table's child.
- On PostgreSQL, adding a column to `exclude_columns`, or taking one off, could cost its table a gap.
- A column that was no longer excluded could stay empty, while records were marked `exact`.
- A restore of the source could pass for a gap or go unnoticed, and nodes could follow a former primary.
- Nodes did not notice that Kafka had gone back in time: all of it, the catalog, or a table's partition.
- A gap could begin after the events that a failover had undone, if Kafka lost the journal just then, or had held up a write.
- After a restore and a loss in Kafka, changes could lie in no gap.
- A restore or a lost journal emptied the tables that nothing would fill again. A restore let a change of schema pass in spite of `on_schema_change = "stop"`.
- Under `on_drop = "keep"`, a namesake could delete a `debezium` table's rows if the table had failed or its drop lay in a gap. A change of schema just before the drop emptied any table, and so did a drop just after the key was set.
- A kept `debezium` table's rows were deleted if a restore gave its id to another table.
- A `debezium` table got no deletes if it was left out of the config just after a drop, a rename or a `TRUNCATE`.
- A compacted table could go live after a loss in Kafka, while consumers held rows that the source had deleted. It now fails until `resnapshot --fresh`, as other `debezium` tables do.
- The reports of a table that had not started left out the rows that a dropped table of its name had kept.
- A drop kept a table's rows just after `"keep"` was undone. It also kept those that a `TRUNCATE` or a rename had removed, if their deletes were still to come.
- Changes had neither events nor a gap if their table was dropped while it was `pending` or just after a rename, or took the name of one of the pipeline's first tables.
- `schemas` did not describe the `early` records that followed a new key, or a change to a stopped or `debezium` table. Its records have a new field, [`early`](../docs/formats.md#schemas).
- `seq` and the epoch were used twice if Kafka was restored to before a move of the source by dump.
- `seq` could be used twice after a fast clock, and `pos` could fall after lost checkpoints.
- A restart of the source in a pipeline's first seconds, or just after a restore, passed for a restore.
- `seq` could fall if checkpoints were lost just after a jump, or along with `progress` after a fast clock.
- After a failover and lost checkpoints, changes could lie in no gap.
- A copy could stand still for good if a table was paused at the end of its scan, and another of its shard began one.
- With `transactions = "auto"`, a record could come twice if its tail was deleted during a takeover.
- A transaction that was open at a pipeline's first start had no events.
- `on_schema_change = "stop"` could let a change through.
- While DDL waited for a synchronous standby, its table could lose events, with or without a gap, be truncated, or get another table's events.
- In `debezium`, a sink that goes by key could lose a row whose `numeric` key got more or fewer trailing zeros. New tables hash both forms alike.
- A partition of `early` could lose its last records with no gap. A dropped table whose topic lost its last records kept its rows, and a namesake was written on top of them.
- In `debezium`, two rows could share a Kafka key, a row that moved between partitions could be lost to a sink, and a record could break its own schema.
- In `debezium`, `source.name` and `source.db` were the topic's first word. New tables have the pipeline's name there, and existing ones keep what they had.
- A sink that goes by key lost the rows that one partition had taken from another in its `debezium` topic, when that was dropped, truncated, renamed or repaired. They are now restated.
- Keyed partitions in one topic could be switched to `debezium` though they were in different Kafka partitions, so a sink that goes by key lost rows that moved. `check` and the nodes now refuse that switch, but for [some cases](../docs/known-issues.md).
- A new order of its key's columns sent a `debezium` table's rows to other `partitions` than their deletes. The table now fails until the key is put back, which [does not suit](../docs/known-issues.md) a partition that was empty and has got rows since.
- After `resnapshot --fresh`, a sink that goes by key kept the rows that had been deleted meanwhile. A keyed `debezium` table now [deletes its rows first](../docs/commands.md#fresh-copies).
- A keyless `debezium` table that got `resnapshot --fresh` about the time of its drop kept its rows, and a later table of its name claimed `exact`.
- With `debezium_schemas`, a new label or a wider decimal gave rows new Kafka keys. The key's schema of a new table has neither.
- `verify` failed on a table that had just been dropped.
- A read that kept failing showed only in a node's log. A value that PostgreSQL cannot print now fails its table, and `status` warns of any other error.
- An event trigger of yours that failed on Tidemark's DDL stopped all output after a change of `source.include`, `source.exclude` or Tidemark's triggers.
- Such a trigger could leave a table published with no replica identity, so that its updates failed. That DDL is now [refused](../docs/schema-changes.md#when-ddl-is-refused) with the cause.
- `check` did not name the members of `pg_read_all_data`, which can [forge marks](../docs/postgresql.md#who-can-write-marks).
- In `debezium`, a change of key that changed lane lacked `source.key_change` and Debezium's headers, and a long number in a type's name ended every node.
- On PostgreSQL 14, a `"char"` above 127 gave records that are no UTF-8. Any such value now fails its table.

Values that got out:

- Excluded columns could reach a topic after a rename, a swap, a restore from a dump or a rolling restart, and so could a new column with no grant, or one whose grant, or whose schema's, was revoked. Such a table now [fails](../docs/managed-postgresql.md#grants-on-single-columns) until the column is granted or excluded.
- Excluded columns could reach a topic after Kafka was lost or restored. The pipeline now [waits for you](../docs/runbook.md#lost-topics) then, if `exclude_columns` is set.
- An excluded column was emitted if it was renamed aside while the source was upgraded or restored. Its table now fails.
- An excluded column that had been dropped could be emitted when a failover or a restore brought it back.
- A failover or a restore could put an excluded table back into the publication, so that its rows went to `<name>._journal`. One that was locked as it was excluded stayed there. The coordinator now takes both out.
- A new partition, a backup or a copy of a table could emit an excluded column that had been renamed.
- `purge` missed renamed tables and columns, also across a restore or in a topic that had ended before the rename, a stopped table's events, and one last record.

Harm to the source:

- A scan beside a `VACUUM FULL` could hang every login. Writers could wait behind a frozen read's page, or behind DDL that waited for Tidemark's views.
- Writers could wait behind a read for as long as the source's clock had been set back.
- A restart of PostgreSQL kept writers out until the relay had read its backlog.
- A new publication broke the updates of a table that Tidemark's administrator may not alter. It is now refused.
- A new publication broke the updates of a table that Tidemark no longer captured, as after a `REVOKE`. [Any table](../docs/postgresql.md#other-publications) now gives way.
- The set-up script halted a subscription that finds rows by a unique index. It now [leaves such a table alone](../docs/postgresql.md#other-publications).
- The set-up script broke the updates of a row of over 1 GB. It now [leaves such a table alone](../docs/postgresql.md#limits) if it finds the row.
- `destroy` could exit 0 and leave a slot or the tables' topics, also one that was denied. With the broker down, it dropped the slot under running nodes. It deleted a topic that another pipeline had taken over.

Stops and needless copies:

- Output stopped for good, while tables showed `live`, at log that PostgreSQL cannot decode, under a new secret, and behind a WAL sender that was silent for two minutes.
- Output stalled if a clock was set back, a node could not reach one broker, a link was slow, or Kafka had low size limits.
- Nodes exited under a quota on reads, at a passing denial, at their start while a broker was out, and at very long indexed values.
- Nodes stayed silent long after a very low quota on writes was lifted.
- A table never went live if it was truncated every few seconds, or if its key was a domain over a type in a closed schema.
- A table with several `partitions` could stay `copying` for good after a `TRUNCATE`.
- Losing `_catalog` and `progress` stopped the pipeline, and a lost transaction marker stopped its shard if the node might not alter the cluster.
- `SET UNLOGGED` was refused for a captured table. It now goes through, and the table fails.
- After one loss of journal or checkpoints, every later `debezium` table failed. New partitions and keyed tables now begin as fresh copies.
- A repair could begin in the middle of a topic that was made again, which cost a `truncate`.
- A staged chunk that Kafka lost cost a gap and a `truncate`. It is now read again, unless a merger has died with a part of it sent.
- A new enum label could cost events and a new copy, beside a scan or an open migration.
- A topic that a broker made again was written to with the broker's settings for up to five seconds.
- A table's topic that was denied for a moment failed the table. The shard now waits 30 s for it.
- Tables were read again after a crash of the source if Kafka had held up a write, and when the coordinator changed while one of a table's shards lagged.
- Tables were copied again after harmless DDL, such as `ATTACH PARTITION` or a new enum value, and after an upgrade from 0.3.0 during a repair.

The client and its examples:

- A cut could be called exact while it lacked a new table, mixed two histories of the source, or belonged to a pipeline that was made again.
- A cut could lack records that Kafka had deleted, with no gap, and `MissingRecordsException` came only after it.
- `events()` could reorder a transaction's changes during a copy, give them the wrong schema, or pass over lost ones. `eventsFromNow()` dropped changes made after `open()`.
- It reported losses that were none: at a paused broker, after a fresh copy, in a topic that was made again, and for tables that were gone.
- It delivered nothing if a broker had made `schemas` with more partitions than there are shards. It stopped for good at another program's record, as nodes and commands did at one in `progress` or `schemas`, or at a jump within an `arrow` record.
- Consumers on librdkafka could not open the batches of a copy with very narrow or mostly empty rows. For those that are stored already, raise `receive.message.max.bytes`.
- One poll of `arrow` rows could take hundreds of megabytes, and the client kept every record of `schemas`, also of tables that it did not read.
- A cut could be called exact and lack changes if `progress` was made again while the consumer slept. A deposed broker's end of `schemas` could give changes their former columns, so reports now count its records.
- With hundreds of topics, a client that was behind fetched each record some twenty times, and so could fall further behind.
- FraudConsumer could pass both halves of a large update that changed lane or partition. It now holds any delete or insert from 500 on.
- BillingMirror could lose a column's values, or stop for good at a change of type or once a table had had 1,600 columns. FraudConsumer passed amounts that it could not read. It now also warns of a table that is absent or has failed.
- A restore that brought back a dropped table, or a jump after `eventsFromNow()`, could give a false `MissingRecordsException`. After a restore, `gapPos` could hide new gaps.

Commands and alerts:

- `status --wait-live` could succeed on a former history's output, before a dropped table's deletes were out, or while a lane of such a table had failed. `resnapshot` refused a table with one lane failed and another retired.
- `pause`, `resume` and `resnapshot` had no effect if their mark fell into a gap, and could still exit 0.
- `verify` passed a foreign record in a shared topic, and failed right tables after a restore or a change of key.
- `check` passed a misspelt `chunk_column` and a denied internal topic. `tail` and `purge` took a denied topic for a missing one.
- `verify` read at `source.max_read_mb_s` on top of a copy that did so too.
- Another role in `source.url` stopped all output until the last node had restarted.
- In a topic with a retention, `verify` passed holes, repeats and foreign records among those that remained, and outdated keys under compaction. Run it again.
- `verify` missed records in a topic's further partitions. It and `tail` ended with an error if records expired as they read.
- `TidemarkGap` stayed quiet after a long outage or a restore, for which there is now `tidemark_epoch`, and `TidemarkSilent` if another pipeline was running.

## 0.4.0

### New

- A [new partition](../docs/schema-changes.md#new-tables) is captured from its first row, with no operator.
- [`topic`](../docs/configuration.md#topic-names) names topics by a template, and lets the partitions of a table share one. Commands take a partitioned table's name for its partitions.
- [`on_drop = "keep"`](../docs/configuration.md#keeping-the-rows-of-dropped-partitions) leaves the rows of a dropped partition downstream.
- `source.replicas` has copies, repairs and `verify` [read from PostgreSQL standbys](../docs/standbys.md#reading-from-standbys).
- Tidemark [follows a failover](../docs/standbys.md#failover) of PostgreSQL 17 and later with no lost event. `source.url` may list several hosts, and `check` and `status` say whether a failover would lose events.
- Set-up works for an administrator who is [no superuser](../docs/managed-postgresql.md), and `SELECT` on the captured columns is enough for Tidemark's role.
- Tidemark fits its topics to the limits of a [hosted Kafka](../docs/kafka.md#hosted-kafka).
- The topics of keyed `debezium` tables can be [compacted](../docs/kafka.md#compacted-topics).
- [`resnapshot --fresh`](../docs/commands.md#fresh-copies) starts a table again in any format, whatever its topic still holds.
- `check` [forecasts the first copy](../docs/commands.md#the-forecast): its time, its room in Kafka, and the `partitions`, `shards` and broker settings that would shorten it.
- `source.password` takes a password as it is, with no escaping.
- Nodes log each [copy, failure, change of schema and gap](../docs/monitoring.md#logs) once, with its cause, and `tidemark up` rotates their logs.
- `tidemark trial` [times the whole job](../docs/trial.md), on one machine or on several, for the nodes of any release. `load` has `--shape` and `--skew`, and `broker` has `--stock`.

### Changed

- On Apache Kafka 4.1 and later, records reach consumers [without waiting for a transaction](../docs/architecture.md#each-record-once), and still once each. `output.transactions = "always"` restores the old way.
- Output, the journal, staged chunks and runs are compressed with Zstandard, and staged chunks bypass Kafka's replication. Together that halves the bytes of a copy on the network.
- A copied table's batches stay in flight without a pause, and other tables' changes pass them. Tidemark [chooses the brokers](../docs/kafka.md) of large tables' partitions, to spread their bytes.
- Small tables are copied and repaired [in batches](small-tables.md#in-batches), and the largest tables start first.
- A large table whose index does not follow its storage order, as with random UUIDs, is [scanned](../docs/copying.md#in-one-scan). A scan of a keyed table holds no long snapshot, and `status` shows its progress.
- A copy keeps less queued in Kafka, so [lag beside it](figures-0.4.0.md#beside-a-copy-at-full-speed) is lower. Where lag is already over 2 s without the copy, it now goes slowly; raise `copy.added_lag_ms` to allow more.
- `copy.added_lag_ms` is 1000 instead of 400, and holds for all of a shard's tables together. Shards with less left to copy [use less of it](../docs/copying.md#order).
- A [brake](../docs/cluster.md#load-on-the-source) for each server spares the source. It pauses the copy at the end of a checkpoint, cuts the rate only if strain comes and goes with the copy, and no longer takes connections away. `source.max_read_mb_s` is reached however few reads are running.
- The coordinator commits one heartbeat a second, not ten, while nothing changes.
- A wider `varchar` or `numeric` needs no new copy. In `debezium`, a repair or an `ADD COLUMN … DEFAULT` gives one update for each row of a keyed table, in place of a delete and a read.
- A table that joins a running pipeline has a `gap` from position 0 to its start, and `progress` has `events_to` while a [gap is still open](../docs/formats.md#gaps).
- `check` groups tables that have the same problem, puts first what its script cannot fix, and names a pooler.
- `status` shows a table's past gap. It and the status page name nodes by their host.
- A retention that you chose is only a note in `check`, and `verify` then compares the digest in `progress`.
- Excluding a table ends its failure.
- The release archive keeps the store, the load, the demo, the benchmarks and RocksDB in a folder `lab/`, which [production may delete](../docs/installing.md#the-release-archive).
- The code is split into the [Maven modules](../docs/code.md) `core`, `kafka`, `postgres`, `server`, `checker`, `lab` and `service`, and many classes have plainer names. `./mvnw verify` is now a short run, and `-Pfull` adds the other tests on real processes.

### Fixed

Harm to the source:

- A writer could wait for a whole scan: behind DDL while no coordinator ran, or behind DDL that waited for a `CREATE INDEX CONCURRENTLY`.
- The set-up script broke the updates of a table that [another publication](../docs/postgresql.md#other-publications) has with a column list, or on 18 without its generated columns. It now leaves such a table alone, mends one that it broke, and alters no table that cannot be captured.
- After `pg_upgrade` to 18, Tidemark's publication blocked the updates of tables with stored generated columns until the script was run again. That is now [mended during the upgrade](../docs/postgresql.md#upgrading-postgresql).
- A merger that took over during a long scan held its whole shard up while it read the journal again from the scan's start. There is a new internal topic for that, `_windows`.
- The event triggers took seconds, inside a migration's lock, on a table with thousands of partitions.

Values and secrets that got out:

- Publications `FOR ALL TABLES` took in Tidemark's one-row table, which halted native subscribers and gave its secret away.
- Marks held chunk bounds, which are row values, in clear for every other reader of the log. They are now encrypted.
- A column that is generated from an excluded column was captured. It is now excluded with it.
- `purge` missed the staged chunks that an interrupted copy had left behind.
- A PostgreSQL URL's `channel_binding=require` was ignored. A URL now has libpq's meaning, or is refused with the name of the part that is not supported.

Output:

- After lost log, or DDL just before a table's start, changes could appear in `early` as another table's, or have no event and lie in no gap.
- A row that followed DDL at once, in the same transaction, could reach its merger before the news of the DDL.
- A restart of the source while a broker was slow could give a shard a gap, although the source had lost nothing.
- When a promoted standby lacks commits that were passed on, the gap now begins where the two logs part.
- A deferrable primary key was used as the Kafka key, so a consumer that goes by key could lose rows.
- `debezium` split every array at commas, whatever its type's delimiter.

Kafka:

- A topic with another program's records was altered, written to and deleted by `destroy`.
- A topic that a broker made for an early consumer, and all topics after a first start with a broker down, had too few replicas.
- A topic's lower `max.message.bytes`, compaction or ACL stalled its whole shard. Batches now fit, and a refused record fails one table.
- With the documented ACLs, `purge` missed other users' consumer groups and `check` failed.
- While a broker was cut off from its peers but not from the nodes, a node's death could go unnoticed.
- A deleted `_lead` was not made again, `status` saw no nodes under a quota, and `/healthz` missed a refused trim.

Nodes and commands:

- Rows that compress very well exhausted the heap of a repair, of `verify` and of the Java client. 4,000 tables of 104 columns exhausted two nodes of 256 MB.
- Dropped tables stayed in checkpoints, reports, routes and the catalog for ever.
- One table of another owner stopped every new copy, if a role that is no superuser had run the script.
- A bug in a reader was retried for ever. It now stops the node.
- `status --wait-live` no longer succeeds while a table still has columns that the config excludes, and no longer waits out its time on a failed table.
- `check` passed a new `shards` or `partitions`.

## 0.3.0

### New

- [`tidemark purge`](../docs/commands.md#purge) removes from Kafka the values of a column that was excluded later.
- On Linux's loopback, [the embedded broker](../docs/commands.md#who-may-use-the-broker) and a store with no secret serve only their own user and root.
- A table is held back if `source.exclude` seems meant for it, but misses it.
- `status` names a node whose spill disk is full. It gets no work until the disk has room.

### Changed

- Copies under writes are faster: see [Benchmarks](../docs/benchmarks.md). While a shard's output is
  backed up, it commits less often. Nodes with 2 GB of heap or more write batches of up to 8 MB, not 4.
- The journal is compressed.
- [Failover](../docs/faults.md) is quicker for the relay, towards a node that has just started, for a node that is cut off from Kafka, and after a broker dies silently.
- A relay that is stopped works on until its successor has connected, so its node may take 1.5 s longer to exit.
- A new node rehearses takeovers for a few seconds before it is given shards.
- A relay that PostgreSQL no longer hears is replaced within seconds. For this, its own connection has a `wal_sender_timeout` of 4 s.

### Fixed

- Client: `eventsFromNow()` could skip events. After a topic was deleted and made again, a cut could be
  wrongly called exact, come out of order, or never come.
- A repair that read its output from a deposed broker could take it for lost.
- A transaction marker that Kafka had lost could be passed over in a slow takeover. After two takeovers at once it cost
  a fresh copy, which is now mostly avoided.
- `pos` could fall when checkpoints and journal were lost together, and after repeated losses two truncates could share a `pos`.
- On PostgreSQL, a primary key that was added or dropped just before a table's copy began went unnoticed. Rows and counts
  were right, but records kept the old Kafka key.
- After a change of leader, trimming the journal could leave the former leader's replica out of sync.
- Commands and nodes that fell behind the trimming of `progress` could show stale positions, and the checker could report a false violation.
- A relay with a full spill disk stayed the relay.
- A row near the size limit could share a batch with others, which made it too large for the topic.
- The store could delete a keyless row twice, if a large transaction had added it.

## 0.2.0

### New

- `source.max_slowdown_percent`: on PostgreSQL a copy [slows down to spare writers](../docs/postgresql.md#writers-latency).
- `copy.added_lag_ms`: a copy is steered by the lag that it adds for other tables.
- Table sections may be patterns, as in `[tables."public.cards_*"]`.
- PostgreSQL itself [enforces](../docs/postgresql.md#connections) `source.max_connections`. A command that runs for over a second takes a reader's connection.
- DDL that fires no event trigger is [detected](../docs/schema-changes.md#if-the-triggers-are-off), and its table is copied again.
- [Lost checkpoints](../docs/runbook.md#lost-topics) end in a fresh copy, and a lost catalog in a repair. Both used to stop the pipeline. With
  `exclude_columns`, the catalog waits for `resnapshot --restore-catalog`.
- `check` reports a lost replication slot, and warns of PostgreSQL 14.18, 15.13, 16.9 and 17.5.
- `bench` has the scenarios `lag-huge`, `verify`, `repair`, `tail` and `status`.

### Changed

- PostgreSQL backlogs drain faster, and lag with a topic per table is lower: see [Benchmarks](../docs/benchmarks.md).
  A copy no longer backs off from strain that it does not cause.
- A broker that dies silently holds output up for about half as long. For this, each shard has a second
  transactional id and starts over once a day, and Kafka's clients give a broker up sooner.
  `request.timeout.ms` in `[kafka.properties]` replaces their limits.
- A transaction that takes over 225 s to emit reaches consumers in parts. One that took over 15 minutes never did.
- A change that PostgreSQL cannot send is a gap, and text that cannot be converted to UTF-8 fails its
  table. Both used to stop every table.
- A repair under `topics = "shared"` reads each partition once, and may take a quarter of the free spill disk for that.
- Many very large rows at once [fit a small heap](../docs/postgresql.md#values).
- On PostgreSQL, `load` refuses to write to a table that has one of its names but other columns.

### Fixed

- If the log expired several times before a merger could report, `progress` told of the last gap only.
- A broker that came back from being cut off could give a new owner an old checkpoint, so that records were
  emitted twice, or could make a journal seem lost.
- An excluded column could reach `<name>._journal` after it was renamed, and a table's own topic if that
  table was a later copy or a child of the one with the exclusion. On PostgreSQL 14 and 15, a table in a
  renamed schema kept the exclusions of its old name.
- After a restore of the source, a repair could miss one partition's earlier rows.
- A transaction marker that Kafka had lost could be guessed wrongly, if two nodes took a shard at once.
- A `debezium` table with several partitions failed after a gap that hid a schema change.
- With `track_activities = off`, a frozen read could keep writers waiting behind DDL.

## 0.1.0

The first version.

- Copies and follows PostgreSQL 14 and later, and the bundled store, with exact counts of duplicate rows.
- Nodes share the copy, and take over each other's work.
- Output in the `json`, `debezium` and `arrow` formats.
- A Java client for `json` and `arrow`, with a billing mirror and a fraud consumer as examples.
- Repair after a gap in the log, and `verify` to compare the output with the source.
- A status page, Prometheus metrics and a health check on every node.
- A release archive, a Dockerfile and a systemd unit.
