# What the acceptance trials cover

[Promises](../docs/promises.md) says how to run them, and [outside-check.md](outside-check.md) has their design and results. This is their full inventory, promise by promise.

## A trial

Four writers change ten tables: keyed and keyless, with and without an index or lanes, with
duplicates, ties, NULLs, changes of key, out-of-line values, rollbacks and transactions of 8,300
changes. They record what they sent and what was answered. The source's own log gives each commit
its id and position, also when a crash took the answer. On PostgreSQL a fifth writer never pauses
for DDL, and gives up on any lock after a second. Two consumers record what they receive, one under each
isolation level, with the broker's time and their own. A third searches every topic for excluded values.
At the end a column is excluded and purged, and new consumers read what is left.

`LongTrialsIT` runs on one machine, with three nodes and one broker or three. Each trial has faults
during the copy, and again while following.

| trials | on | faults |
|---|---|---|
| 8 | Both sources, each format, both layouts of topics | The relay, the coordinator or a merger is killed, frozen or stopped. All nodes are killed. The broker and the source crash. A resnapshot, a pause, a truncate, a new column, and a rewrite behind a frozen read. At the end, the source's log is discarded. |
| 2 | PostgreSQL in `json`, the store in `arrow` | The checkpoints, staging, the catalog and the journal are each deleted while no node runs, and then the checkpoints and the journal together. |
| 3 | PostgreSQL, each format | Ten commands at once while the coordinator and the relay fail. `ALTER TYPE … USING` with the triggers on, off and disabled. A table is unpublished, and every node is frozen as it is added back. |
| 3 | PostgreSQL in `json` and `debezium`, the store in `arrow` | Each fault meets a fresh copy of 40 MB that no cap holds back: kills, freezes and stops, crashes of the broker and the source, ended connections, and the death of all nodes but a newcomer. |
| 9 | Both sources, each format. Three beside other publications and a native subscriber, five on three brokers, two with small tables only | Ten storms, as below. |
| 2 | PostgreSQL in all formats and the store in `json`, with two tables of 40 MB | Ten storms at **default settings**: the brake is on, and nothing caps reads or sets chunks, shards or connections. |
| 1 | PostgreSQL in `debezium`, with topics named by a template, one of which three tables share | Ten storms, while Kafka compacts the keyed tables' topics. |
| 3 | PostgreSQL with a synchronous standby that serves the reads, each format | The standby crashes, and its replay is paused. Two failovers, each amid a repair, and two storms. |

A **storm** draws one outage, up to five things that happen to the source meanwhile, and a kill or freeze
of a node in the recovery. `-Dseed=N` gives other draws.

| drawn | from |
|---|---|
| The outage | All nodes dead, or frozen. Kafka and the coordinator dead. Kafka and a node frozen. A node frozen, and another during the takeover. One of three brokers dead, frozen or robbed of the pipeline's data for up to 18 s, with a node out too. |
| Meanwhile | A truncate, a new column with or without a default, a crash of the source, and the loss of its log if all nodes are dead. On PostgreSQL also a swap of two tables' names, the loss of a replica identity, and DDL behind `CREATE INDEX CONCURRENTLY`. |

A trial needs four quick cores, and eight with three brokers. With less, its repairs can outlast the four minutes that it waits.

`ShortTrialIT` has nine of these faults and one fixed storm, on PostgreSQL with all three formats. It then plants faults
in its record, each of which must be caught, as [the checker's tests](../docs/checker.md#what-it-checks) do for the output. `PostgresWatchIT` shows that real harm is seen.

## On several machines

`RemoteTrial` writes, records and judges, while the source, the brokers and the nodes run elsewhere and
you cause the faults. Whenever most tables are live, it changes a definition and asks for a repair.

```sh
./mvnw -q -Dquick -DskipTests -pl acceptance -am package dependency:build-classpath -Dmdep.outputFile=target/classpath
cd acceptance
java --add-opens=java.base/java.nio=ALL-UNNAMED -cp "target/test-classes:$(cat target/classpath)" \
  dev.tidemark.acceptance.trial.RemoteTrial --dir /tmp/trial --format json --seconds 300 --source-crashes 1 \
  --source 'postgresql://postgres:secret@db:5432/postgres?socketTimeout=20' --bootstrap k1:9092,k2:9092,k3:9092
```

1. Start the brokers, and an empty store or a PostgreSQL server for this trial alone, with `wal_level = logical`
   and a `max_slot_wal_keep_size`. The trial makes the role `capture`, whose password is no secret.
2. Start the trial. When it says so, copy its `node.toml` to the nodes' machines, and start them within three minutes.
3. For `--seconds` from then, kill, freeze and cut off whatever you like, but keep the trial's machine in
   touch with the source, and two brokers' data whole. Crash the source exactly `--source-crashes` times,
   as any other failed write counts against Tidemark.
4. Bring everything back. The trial prints its verdict, and exits 0 if every promise held.

It cannot see the nodes' logs, or a node that exits by itself, and it runs neither `purge` nor `destroy`.

| option | gives |
|---|---|
| `--with BULKY --read-cap 4` | Two tables of 40 MB. |
| `--with BULKY,DEFAULTS` | The same at default settings. |
| `--with COMPACTED`, `--topics named` | Compacted topics, and topics named by a template. |
| `--standby URL` | Reads from a standby, which you may promote in place of one crash. List both servers in `--source`, with `targetServerType=primary`, and set them up to [lose no event](../docs/standbys.md#losing-no-event). |

## Checked from outside

| promise | check |
|---|---|
| **P1** A lane equals the source at each `exact` record, at each `live` report, and at the end | `RowRules` |
| It does so, and says `exact`, at every commit between two `live` reports of one `generation` | `RowRules`, `Replay` |
| DDL that is hidden from the triggers is found; the check allows 5 s, where the docs say one | `RowRules` |
| In a first copy each count is zero or the source's; a row that a repair corrects has the source's | `RowRules` |
| No count is ever negative; `1.0` and `1.00` differ; NULL equals NULL | `RowRules` |
| A row stays in one lane; a repair of a right table emits nothing | `RowLanes`, `CauseRules` |
| No `truncate` and no first repair comes without a cause, such as a fault to a node | `CauseRules` |
| **P2** From `copying` on, each change is one event, in its topic or in `early` | `BusinessEvents` |
| An event has its commit's `pos`, `txid` and `ts`; nothing rolled back comes out | `BusinessEvents` |
| Changes that could not be read are announced as a gap, their effect arrives, and there is no other gap | `Replay`, `RowRules`, `CauseRules` |
| The first report that passes such a change has its `gap` or `events_to`; a swap or a refusal costs no other table an event | `Replay`, `CauseRules` |
| A failover that is set up as documented costs no event and no `truncate`; rows from a standby are exact | All of these, with no cause declared |
| The loss of one broker's data among three costs no event and no `truncate` | The same |
| **P3** `seq` starts at 1 and rises by 1, `part` counts, `pos` never falls, `last` is right | `LaneRules`, `Deliveries`, `CauseRules` |
| After a lost topic `seq` jumps only at a `truncate`, no event comes twice, and `pos` does not fall | `LaneRules`, `BusinessEvents`, `CauseRules` |
| `read_committed` gets each record once; a resend has the same key, value and headers | `LaneRules`, `ResendRules` |
| Skipping passed ids is enough under `read_uncommitted` | `ResendRules` |
| Topic names; a lane stays in one partition; the Kafka key; no truncate in `debezium` | `SchemaRules`, `Deliveries` |
| Headers agree with the value; integers and booleans are JSON's own | `Deliveries`, `SchemaRules` |
| Stock Arrow reads `arrow`; `debezium` keeps lost detail in `before_text` and `after_text` | `StockArrow`, `DebeziumFormat` |
| **P4** No write fails; no lock conflicts with a write; nobody waits over 1 s, even if all nodes are frozen | `Conduct`; locks on PostgreSQL only |
| No writer waits a second through a chain of locks, and no publication makes an update fail | `Bystander`; the primary only |
| The script spares a table that another publication has with a column list or a generated column; a subscriber to all tables goes on | `Neighbours` |
| Another program's topic is not written to, altered or destroyed | `ForeignTopic` |
| The only lock beyond a read's is that of publishing, for under 1 s, even if all nodes are frozen | `Conduct` |
| Nodes and commands together hold at most `source.max_connections` | `Conduct`, PostgreSQL only, sampled every 20 ms |
| **P5** While healthy, events arrive within 5 s of their commit | `Conduct`; only in the calm at the end, and under this light load |
| `progress` has the `seq`, `first_seq`, `early_seq`, `rows` and `digest` of the records up to its `pos` | `ClaimRules` |
| Its `pos` never falls, and advances on an idle table | `Progress` |
| `early` has its own `seq`, and never `last` or `exact` | `LaneRules` |
| `schemas` describes every record, and ends with the source's columns, key and format | `SchemaRules` |
| A new consumer of a compacted topic that keeps each key's last value has the source's table; no record there says `exact`; repairs, `verify` and `purge` work on it | `Compaction`, `Replay`, `Erasure` |
| A `topic` template names the topics; several tables can share one; `destroy` removes them, and spares another program's topic of such a name | `SchemaRules`, `Misuse`, `ForeignTopic` |
| Excluded tables stay out of the public topics, and excluded columns out of all topics | `Eavesdropper`, `Conduct` |
| A backup of a table with an excluded column fails, and leaks nothing | `Misuse`, `Conduct` |
| A table that `exclude` misses by case, by a slip, by another tool's syntax or as a partition fails, and leaks nothing | `Misuse`, `Conduct`; PostgreSQL only |
| After `purge`, no topic has the column's values, be it internal or in an aborted record; the check allows a minute for trimming | `Erasure` |
| A new consumer then gets the whole table, and its ends agree with `first_seq` and `seq`; a new consumer of `progress` gets every lane | `Erasure`, `Latecomer` |
| `purge` deletes nothing without `--yes`, or while a group is behind, and refuses a shared topic; `check` has a note until it is done | `LateExclusion` |
| `status` and `check` report a lost catalog; `check` reports a role with `event_triggers = off` | `Injector`, `Misuse` |
| No password or row value is in a node's log or in `status` | `Conduct` |
| Exit codes 0, 1 and 2; an unknown key is named; `verify` passes under load and fails on lost output | `Misuse`, `Conduct` |
| `destroy` is refused while nodes run, and removes what Tidemark made | `Misuse`, `QuickStartIT` |
| `status --json` has its fields; `--wait-live` waits for earlier commits; no node exits by itself | `Cluster`, `Observation` |
| `check` finds problems, and its script fixes them for an ordinary role; `up`, `tail`, `down` | `QuickStartIT` |

## Not checked from outside

The service's own tests and the simulator cover many of these; see [Contributing](../docs/contributing.md).

| promise | page |
|---|---|
| Clock jumps, full disks; the time that each fault costs; P5 during a copy | [Cluster](../docs/cluster.md), [Faults](../docs/faults.md) |
| A restored source, a lost marker and deleted output lead to a `truncate` and a fresh copy; a `debezium` table fails after a lost topic; a transaction that is emitted in parts | [Guarantees](../docs/guarantees.md#where-they-end) |
| An unsafe table or unconvertible text fails its table alone; other risky server settings are refused; a forged mark has no effect; the limit on connections for a superuser | [PostgreSQL](../docs/postgresql.md) |
| Schema changes other than `ADD COLUMN`, `ALTER TYPE`, `TRUNCATE`, a swap of names and `REPLICA IDENTITY`; new partitions; dropped tables; the time that the triggers add to DDL; `on_schema_change = "stop"` | [Schema changes](../docs/schema-changes.md) |
| Partitions take `topic` and `on_drop` from their parent; commands take a parent's name; a dropped partition keeps its rows under `on_drop = "keep"`, and leaves `progress`; a config that would move a table is refused | [Configuration](../docs/configuration.md#topic-names), [Topics and formats](../docs/formats.md#dropped-tables) |
| A consumer that is behind compaction; a table that cannot bear a compacted topic fails; no record comes twice when a table's topic is deleted around a takeover | [Kafka](../docs/kafka.md#compacted-topics), [Guarantees](../docs/guarantees.md#where-they-end) |
| `purge` after a rename; that the broker and the store serve only their own user and root | [Commands](../docs/commands.md), [The store](../docs/store.md#access) |
| Types other than integers, text, `numeric` and booleans; `debezium_schemas`; rows of 32 MB | [Topics and formats](../docs/formats.md) |
| Escaped topic names; deferrable keys; arrays; that marks hide row values; columns generated from excluded ones | [Topics and formats](../docs/formats.md), [PostgreSQL](../docs/postgresql.md) |
| Topics' settings and the mending of their replicas; refused writes; hosted Kafka; TLS, SASL and ACLs | [Kafka](../docs/kafka.md) |
| A failover that loses commits or the slot; a former primary that comes back; several standbys; giving way to replay | [Standbys and failover](../docs/standbys.md) |
| Set-up without a superuser, poolers and grants on columns; URL parameters; `pg_upgrade`; a clash with a publication that comes later | [Managed PostgreSQL](../docs/managed-postgresql.md), [PostgreSQL](../docs/postgresql.md) |
| Thousands of tables: a trial has ten, and more were [checked only by hand](outside-check.md#results) | [Sizing](../docs/sizing.md) |
| A name stays bound to one source; `chunk_column`; patterns as section names; that `pause`, `max_read_mb_s` and `max_slowdown_percent` hold reads back; upgrades | [Configuration](../docs/configuration.md) |
| A copy ends however fast its table grows; memory budgets; balance | [Copying](../docs/copying.md), [Cluster](../docs/cluster.md) |
| The page, metrics and alerts; `demo`, `bench`, `trial`, `audit`, `resnapshot --fresh`; the Java client | [Monitoring](../docs/monitoring.md), [Commands](../docs/commands.md), [Consuming](../docs/consuming.md) |
| The store's own durability and replicas; every figure of speed | [The store](../docs/store.md), [Benchmarks](../docs/benchmarks.md) |
