# Outside checks of 0.7.0

Independent testers (models) read the code and ran it on real processes. Each fixed find has its file in [bugs/](bugs), and the others are in the [known issues](../README.md#known-issues).

| part | commit | minutes | finds | what held |
|---|---|---|---|---|
| The core, with a record checked against the promises | 79975cd0 | 45 | 7 | Seven recorded runs, with 1.3 million records |
| Clients and connectors | 79975cd0 | 45 | 5 | Clients beside three brokers; a `{root}` topic in a real sink |
| The operator's tools | 79975cd0 | 55 | 7 | A killed `upgrade`, failovers with a synced slot, rolling edits |
| The fixes for sinks, configs, names and the store | 44c8c3ed | 25 | 8, most of them caused by those fixes | An upgrade with numeric keys |
| The fixes for torn commits | 493562f1 | 30 | None, but it could run almost nothing | An upgrade from 0.6.0 in mid-copy |
| The fixes for kept rows and lanes | 455bae87 | 30 | 2 | Returns with no loss; a stored copy through an upgrade |
| The fixes for rights and arrivals | 91234269 | 20 | 6, five of them caused by those fixes | The upgrade from 0.6.0, on PostgreSQL 14 and 18 |
| The fixes for the client and the commands | 3f3407b7 | 20 | 1 | Growth with a pause, `tail` and `purge`; a backlog of 160 MB; blobs |
| The fixes for torn commits and fresh copies | 3f8ad8ad | 28 | 3, one caused by those fixes | 33 node kills and 10 tears; over 300 tables' fresh copies |
| The core, with a record checked against the promises | 4012d3a0 | 45 | 5 | Three recorded runs (seeds 8117, 8242, 8363); too few replicas; Kafka 3.6 and 3.9; restarts by themselves under load |
| Clients, values and connectors | 4012d3a0 | 42 | 2 | Edge values and 76 migrations in three formats, on PostgreSQL 14 to 18; 1,800 resumes |
| The operator's tools | 4012d3a0 | 43 | 7 | Upgrades from 0.6.0 in mid-copy and mid-repair; two pipelines; restores |
| The fixes for triggers and gates | 56d31e1e | 30 | 5, all holes in those fixes or caused by them | Swaps at every isolation level; restores of one schema |
| The fixes for large changes and late markers | 58433a46 | 32 | 2, both caused by those fixes | Large rows through lost parts and kills |
| The fixes for kept rows, parking and key swaps | 947c36d6 | 25 | 3, two of them caused by those fixes | Heirs of an asking leaf; parked lanes through a gap |
| The core, with a record checked against the promises | 07f37349 | 55 | 2 | Two recorded runs with 157,000 records and 29 faults; real compaction |
| Clients and connectors | 07f37349 | 55 | 6 | Three runs on three brokers; 68 of 76 migrations in a real sink |
| The operator's tools | 07f37349 | 48 | 5 | Upgrades from 0.5.0 and 0.6.0 in mid-copy, in three formats; an administrator who is no superuser |
| The fixes for lost keys and the triggers | e5089768 | 30 | 2, both holes in those fixes | 30 changes of key; 54 migrations across a crash |
| The fixes for dropped slots, heaps and scans | 61acae2b | 27 | 2, both caused by those fixes | Six losses of the slot; tables that are included again |
| The fixes for kept rows, the client and `purge` | 4bf4d5be | 27 | 5: three holes in those fixes, and two caused by them | 192 comparisons of kept partitions through migrations and an upgrade |
| The core, with a record checked against the promises | 2e519acf | 60 | None | 200 quick restarts of brokers, with 611,000 records; eight recorded runs, with 1.5 million records and 172 faults |
| Clients and connectors | 2e519acf | 60 | 4, all for tables that have lost their key | PostgreSQL 18's regression suite; 110 random steps beside the client |
| The operator's tools | 2e519acf | 58 | 2 | Six upgrades from 0.5.0 and 0.6.0, in three formats; a failover with two pipelines |
| The fixes for heirs, returns and former keys | 026894c1 | 20 | 5, two of them caused by those fixes | Consumers that start late, in 38 families |
| The fixes for gates and scans | 026894c1 | 20 | 3, one caused by those fixes | Eight ways to end a table before a restore; a scan through outages |
| The fixes for `purge` and for gates | e56d39ae, 0ce14642 | 35 | 4, one caused by those fixes | 22 of 24 histories in shared topics |
| The guards for heirs, and the client's last fix | 0ce14642 | 30 | None | 38,000 passing records, with no live row lost; consumers in 48 families |
| The core, with a record checked against the promises | e56d39ae, f374efd1 | 45 | 1, in `status` | Three recorded runs on the final code (seeds 9411 to 9413), with 950,000 records and 52 faults. The checker noticed 18 planted faults. |

The machine was overloaded for much of that time, so none of them judged lag.

## Leads

- One run of many migrations on PostgreSQL 15 had every event, but five lanes with a gap from 0, which 0.6.0 had not shown.
- `resnapshot --fresh` once exited 1 with "the source keeps losing its log", on kept `arrow` tables after a restore.
- On the store, a renamed and a new table announced gaps in a migration. That was not compared with 0.6.0.
- On a standby, renames of excluded schemas once cost a third more rows read.
- By reading: a lost answer to any part of a large batch but the first restarts the relay.
- By reading: `purge` of a live table deletes a kept namesake's rows despite `--keep`. An owed purge, a rename and a restore may make it refuse for good.
- By reading: a replayed unsigned message whose receipt has been trimmed is dropped. After 50 ms of contention, DDL still changes `lastval()`.
- A `debezium` table that was made again with no key, and got one 8 s later, stopped a JDBC sink.
- A scan on three nodes beside index builds met "too many connections for role" ten times.
- The delivery of 700 MB of parked rows timed out once on a busy machine, after the fix for that delivery and not before it.
- `tail --follow` once exited 1 when a dropped partition's topic was deleted.
- During 200 quick restarts of brokers, `status --json` once showed a shard's live tables as `failed`, for 3 s.
- A scan kept its snapshot through an outage of Kafka, for 52 s. Longer ones were not tried.
- While a namesake is copied, a running Java consumer has none of its name's kept rows, and a late one has them.
- PostgreSQL 18 refuses to add a virtual column and set its expression in one statement on a captured table.
- By reading: after a killed `purge --yes`, the next run does not say that deleted blobs need `resnapshot`.
- `verify` twice took over 70 s after `new-epoch`, with many failed tables and on a busy machine.
- When a restore undoes an heir, a sink lacks the rows that it had passed on until the operator has answered. A passing row that its topic refuses parks a pending heir.
- By reading: `purge` cuts `early` up to the present for a living table that once moved.

## The long tests

Of the 68, 32 ran at 2e519acf, 7540cd13 or f374efd1, and 19 others at 07f37349. The other 17 are trials, and have not run. Two failed:

- [A large update on a small heap](bugs/small-heap-refuses-a-large-update.md), which is marked.
- `BrokerLossInCopyIT` waited for chunks that only `copy.always_replicate = false` makes. It now sets that, and passes. An independent reviewer (a model) found it as strict as before, and no test that kills a merger beside a lost broker under the new default.
