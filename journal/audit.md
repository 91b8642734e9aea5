# Reading the code against Kafka and PostgreSQL

## The problem
Fault tests find what their authors thought of. So someone who had written none of it read packages
`kafka` and `source.postgres`, beside the source of Kafka 4.4's transaction coordinator, and then each
limit in the docs. A second pass read PostgreSQL's own source; see [below](#postgresqls-source).

## Found and fixed
A test marked * was also seen to fail on the code as it was.

| what went wrong | now | test |
|---|---|---|
| An update of a 32 MiB row is larger than a 64 MiB journal segment. Kafka refused it, and the relay stopped for all tables. | Segments have 100 MiB. | `LargeRowsIT`* |
| A record names every column, but batches were sized by images. Nearly empty rows of a wide table made a request that Kafka hung up on, which stopped the shard. | Names count, and segments are cut. | `OutputIT`* |
| A record over Kafka's limit stopped its shard. | The merger fails that table. It counts on no compression, which is a node's setting. | `MergerTest` |
| From version 11, followers answer fetches. One that was behind made a staged chunk seem lost. | Version 10. | `MovedLeaderIT`* |
| A deposed leader answers reads. A relay could miss a route, and drop that table's changes unnoticed; a merger could miss a chunk. | Both write first, which only the true leader can accept. | `MovedLeaderIT`* |
| A commit whose marker was lost just before a fence was aborted. | See [lost markers](lost-markers.md). | `LostMarkersIT`* |
| An emptied `_catalog` passed for a new pipeline. | It is lost if `schemas` has records. | `TopicsIT` |
| A `request.timeout.ms` above 15 s, such as Kafka's own default, was refused. | The limit for a call follows it. | `MovedLeaderIT`* |
| A later `synchronous_standby_names = '*'` made the running relay the synchronous standby. | After each confirmation it claims no position. | `SetUpIT`* |
| Excluded columns went by table name. A rename let them into the journal and the new topic; so did a section that was misspelt or named a partitioned table. | They follow the relation through the catalog. A section that names no table holds back new tables with its columns. | `ExcludedColumnsIT`, `TableKeeperTest` |
| A copy of a table under a new name, or a child of it, had no exclusions. A renamed column reached the journal. | A table that appears later is held back if it has a column of that name. Sections may be patterns. The relay drops the rows of a table that lacks an excluded column. | `ExcludedColumnsIT` |
| One value that PostgreSQL could not convert to UTF-8 ended the log for all tables. In `SQL_ASCII`, so did any user's message with such a prefix. | The relay reads the stored bytes and converts them by the server's own table. | `ValuesIT` |
| `check` passed a slot whose log was gone. | It says so. | `SetUpIT` |
| A node exited if the source was down at its start. | Only if the pipeline has never read from that address. | `NodeIT` |
| One update that the relay's heap could not hold ended each relay in turn. | Over a tenth of the heap, it is a gap and a repair. | `LargeRowsIT` |

For renames, refusing the new name was the simpler rule. It was turned down because the relay sends
rows by relation, so the column would still have reached the journal.

## Read, and found sound
None of these was run.

- An expired producer id or transactional id, a timed-out transaction or a sequence error ends the
  epoch. The shard starts over from its checkpoint.
- Sequence numbers wrap by Kafka's own function. When epochs run out, the fence follows the new id.
- The journal is written without idempotence, and mergers drop a late copy.
- Transaction ids are widened from the nearest known one, and values are kept out of errors.

## PostgreSQL's source
Read on the branch of 18, with 14 to 17 where they differ: the parts of `pgoutput`, `proto.c`, `decode.c`,
`reorderbuffer.c`, `walsender.c` and `logical.c` that the tail relies on, the snapshot and status
functions, the check of a role's connections, and the commits to decoding since April 2025.

| what went wrong | now | test |
|---|---|---|
| With `track_activities = off`, `xact_start` stays empty. No read was ended, so writers waited behind DDL for as long as a reader was frozen. | Any connection counts as a read then. | `HarmlessIT` |
| 14 and 15 send no relation message after a schema is renamed. The relay went by the old name's exclusions, so a column excluded under the new one reached the journal. | The trigger's announcement renames the relation. | `SchemaChangeIT` |
| A `bytea` of over 512 MB cannot be printed. The WAL sender failed at it after every restart, which stopped all tables, and a read failed and was retried for ever. | The slot is replaced, which is a gap. The read fails its table. | `ValuesIT` |
| 14.18, 15.13, 16.9 and 17.5 pass invalidations on to open transactions exponentially. They were the releases that `check` recommended. | A warning, and the next release is named. | `PostgresTextTest` |
| A role with `enable_indexscan` or `enable_tidscan` off would scan its table for every chunk or piece. | Both are pinned. | none |
| The newest releases load only the plugins in `output_plugin_libraries`. | `check` looks, if its role may. | none |
| A role's connection limit leaves out WAL senders and superusers. | See [the connection limit](connection-limit.md). | `ConnectionLimitIT` |

Found sound, by reading:

- An abort for a transaction that was never streamed, which 18 could send, is ignored.
- `pg_xact_status` says "aborted" of a subtransaction only if it is, also while its parent commits.
- A reply with no flush position confirms nothing, and lets a shutdown go by the written one.
- A confirmed position is saved only now and then, so it falls back after a crash. Mergers drop the repeats.
- A slot that 18 invalidates for being idle counts as lost.

## Still open
| case | effect | what it would take |
|---|---|---|
| Large rows on a small node. Updates of 8 MiB rows in four shards ended a 256 MB node. So did a first copy of four tables with a 32 MiB row each, and a single update of such a row, which 512 MB survived with a repair. | The node exits; nothing is lost. | A reader must learn a batch's size before it fetches it, to wait for memory. |
| With shared topics, each table's repair reads its whole partition. | Slow. | One pass that sorts a partition by table. An index of offsets would not do: live changes put every table everywhere. |
| A source transaction that takes a merger over 15 minutes to emit. | Kafka aborts it each time. Raise `transaction.timeout.ms` and the brokers' limit. | Commits inside a source transaction. |
