# The manual against the promises

For 0.5.0 we went through every place where two pages disagreed, or where the manual promised less than the five [guarantees](../docs/guarantees.md) are meant to.
The rule was that the stronger promise stays. Where the system does not keep it, that is a [known issue](../docs/known-issues.md) with a test.

## Where pages disagreed

| the stronger statement | the weaker | verdict |
|---|---|---|
| No lock conflicts with a write. | A trigger locks a table that gives way to a publication. | [Known issue](bugs/clash-locks-its-table.md). The lock lasts until the commit, not "a moment" as the manual said. |
| `max_connections` always holds. | It can be passed, and counts for each server. | [Known issue](bugs/unlimited-role-passes-max-connections.md) for a role with no limit. Standbys serve reads only if they are listed, and the guarantee now says that each has the limit to itself. |
| `pos` falls only at a restore's `truncate`. | It also falls after lost checkpoints, and in `debezium`. | The first is [fixed](bugs/pos-fell-after-lost-checkpoints.md). `debezium` can have no truncate, but its records now show the place by the header `epoch`. |
| `verify` needs every record. | It takes a digest for expired ones. | Each was half true. It takes the digest only if the topic has a retention, and says so. All three pages now say that. |
| No node starts with changed `partitions`. | The table fails. | Each was half true. Nodes refuse it for a captured table, and any other fails in its turn. |
| Triggers cannot make DDL fail. | They do after half a second. | [Known issue](bugs/triggers-can-refuse-ddl.md). |
| A new partition has no gap. | Every late table has one from 0. | The stronger holds, and the other pages now except partitions. |
| Writers' p99 stays within the margin. | The margin is only an aim. | [Known issue](bugs/copy-slows-writers.md). |
| Lag is under 5 s. | A default copy passes that. | [Known issue](bugs/lag-beside-a-copy.md). |
| Another database is refused. | A replaced one is copied. | Both hold: the second is at the same address. The page on configuration now says so. |
| Delete nothing from internal topics. | `_chunks` may go. | It may, while nothing is being copied. The runbook now has the exception. |
| Copies go on from their last chunk. | A scan starts over. | [Known issue](bugs/scan-starts-over.md). |
| DDL needs no operator. | A new table fails until it is prepared. | [Known issue](bugs/new-table-has-no-events-at-first.md). |
| Every record has `table` and `seq`, its id. | `progress` has neither, and lanes and `part` count. | The first was an early design, and is on no page. [Formats](../docs/formats.md#headers) is right: reports are no table's records. |
| Output commits in transactions, on three replicas. | Most is outside them, and `_chunks` has one. | The first is [fixed](bugs/held-up-request-repeated-records.md). A chunk is written to two brokers, and losing both is a [known issue](bugs/lost-chunk-truncates.md). |

## Where the manual promised less

| limit | verdict |
|---|---|
| With `partitions`, promises hold for each lane, and a table is exact only once it is live. | Kept. The default is one lane, and a table that is half copied can equal nothing. Its counts are still never wrong. |
| Hidden DDL gives wrong `exact` rows. | Fixed for ordinary users, and a [known issue](bugs/hidden-ddl.md) for superusers. |
| Rows stay that the source lacks. | That is what `on_drop = "keep"` is chosen for. A fresh `debezium` copy [now deletes](bugs/fresh-debezium-copy-keeps-deleted-rows.md) the keys that its topic still names. |
| Stored generated columns are left out before 18. | No fix is possible, as those versions do not send them. It is among the README's main limits, and `check` reports it. |
| Changes in a gap have no events. | No fix is possible where the log or the journal is gone. [Late tables](bugs/new-table-has-no-events-at-first.md), [lost chunks](bugs/lost-chunk-truncates.md) and [refused records](bugs/passing-denial-failed-a-table.md) are known issues. |
| The largest changes are gaps. | [Known issues](bugs/large-changes-have-no-event.md). |
| A transaction that was open at the start has no events, and events for uncopied rows are only in `early`. | The first is [fixed](bugs/open-transaction-had-no-event.md). The second loses nothing, and keeps counts from going negative. |
| Compaction and retention drop changes, and the embedded broker is one disk. | Each is off unless it is chosen. |
| Losing the catalog and `progress` stops the pipeline, and `debezium` waits for `--fresh` after a loss. | The first is [fixed](bugs/catalog-and-progress-lost.md), unless the checkpoints go too, when nothing knows the placements. The second stays: that format has no truncate, so its operator must decide. |
| After a failover or restore, events may describe commits that are gone. | No fix is possible, as they were saved when they were emitted. The gap covers them. |
| `seq` jumps by the clock, and `pos` can fall. | [Fixed](bugs/seq-reused-after-a-fast-clock.md), but for a double loss after a fast clock, which is a known issue. A jump reuses no id. |
| A replaced merger's request can repeat records. | Fixed by default, and a known issue with `transactions = "auto"`. |
| A writer can wait a second behind DDL behind a read. | No fix is possible. Every read of PostgreSQL takes `ACCESS SHARE`, and the wait is for the user's own DDL. An unguarded read is a [known issue](bugs/read-unguarded-without-the-watchdog.md). |
| Set-up locks each table, and may need a restart. | No fix is possible: PostgreSQL has no other way to log old rows. The script waits half a second at most for a lock. |
| A copy slows writers, and full identity writes more WAL. | The first is a known issue. The second is the price of whole old rows. |
| Updates can be refused after hidden DDL, or an upgrade with no statistics. | Known issues: [one](bugs/hidden-ddl.md), [two](bugs/updates-after-an-upgrade-without-statistics.md). |
| Triggers can fail DDL, `SET UNLOGGED` is rejected, and scans hold back vacuum. | The first is a known issue. The second is [fixed](bugs/new-table-has-no-events-at-first.md#what-was-kept). The third is PostgreSQL's rule for a snapshot, and blocks no write. |
| A huge commit delays all tables. | [Known issue](bugs/huge-commit-delays-every-table.md), with no fix possible. |
| Lag passes 5 s beside a copy. | Known issue, as above. |
| Lag passes 5 s at the brokers' limit, or with a broker cut off. | The second is [fixed](bugs/cut-off-broker-stalled-shards.md). Overload may delay output, but transactions bring it on sooner, which is a [known issue](bugs/transactions-lag-with-many-topics.md). |
| Output waits for a listed standby that is down. | It is chosen, and is how PostgreSQL keeps a failover from losing events. |
| A gap has every table read whole. | No fix is possible, as lost log does not say which rows it changed. |
| Some tables and rows cannot be captured. | Large rows are a known issue. Views and foreign or unlogged tables are in no log. The rest would be wrong or would break writes, so they fail with a remedy. |
| A new table fails until it is prepared, and a copy waits for open transactions. | The first is a known issue. Without the second, those transactions' changes would be lost. |
| Ties or a missing index mean one scan, which can start over. | Known issue, as above. It costs only time. |
| 30 TB is extrapolated, and 60,000 writes/s were shown only on the store. | A limit of what was measured, which [Sizing](../docs/sizing.md) and [Benchmarks](../docs/benchmarks.md) state. |
| 1,000 nodes ran once. | The same. |
| Managed PostgreSQL, hosted Kafka, systemd and the image were never run. | The same, in the README and [Installing](../docs/installing.md). |
