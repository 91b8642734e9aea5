# Reading the code against Kafka and PostgreSQL

## The problem
Fault tests find what their authors thought of. So someone who had written none of it read packages
`kafka` and `source.postgres`, beside the source of Kafka 4.4's transaction coordinator, and then each
limit in the docs. PostgreSQL's source was not at hand; its behaviour was tried on 18.

## Found and fixed
A test marked * was also seen to fail on the code as it was.

| what went wrong | now | test |
|---|---|---|
| An update of a 32 MiB row is larger than a 64 MiB journal segment. Kafka refused it, and the relay stopped for all tables. | Segments have 100 MiB. | `LargeRowsIT`* |
| A record names every column, but batches were sized by images. Nearly empty rows of a wide table made a request that Kafka hung up on, which stopped the shard. | Names count, and segments are cut. | `PipelineIT`* |
| A record over Kafka's limit stopped its shard. | The merger fails that table. It counts on no compression, which is a node's setting. | `MergerTest` |
| From version 11, followers answer fetches. One that was behind made a staged chunk seem lost. | Version 10. | `MovedLeaderIT`* |
| A deposed leader answers reads. A relay could miss a route, and drop that table's changes unnoticed; a merger could miss a chunk. | Both write first, which only the true leader can accept. | `MovedLeaderIT`* |
| A commit whose marker was lost just before a fence was aborted. | See [lost markers](lost-markers.md). | `LostMarkersIT`* |
| An emptied `_catalog` passed for a new pipeline. | It is lost if `schemas` has records. | `PipelineIT` |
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

## Still open
| case | effect | what it would take |
|---|---|---|
| Large rows on a small node. Updates of 8 MiB rows in four shards ended a 256 MB node. So did a first copy of four tables with a 32 MiB row each, and a single update of such a row, which 512 MB survived with a repair. | The node exits; nothing is lost. | A reader must learn a batch's size before it fetches it, to wait for memory. |
| With shared topics, each table's repair reads its whole partition. | Slow. | One pass that sorts a partition by table. An index of offsets would not do: live changes put every table everywhere. |
| A source transaction that takes a merger over 15 minutes to emit. | Kafka aborts it each time. Raise `transaction.timeout.ms` and the brokers' limit. | Commits inside a source transaction. |
