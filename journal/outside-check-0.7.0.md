# Outside checks of 0.7.0

Independent testers (models) read the code and ran it on real processes. Each fixed find has its file in [bugs/](bugs), and the others are in the [known issues](../docs/known-issues.md).

| part | commit | minutes | finds | what held |
|---|---|---|---|---|
| The core, with a record checked against the promises | 79975cd0 | 45 | 7 | Seven recorded runs, with 1.3 million records |
| Clients and connectors | 79975cd0 | 45 | 5 | Clients beside three brokers; a `{root}` topic in a real sink |
| The operator's tools | 79975cd0 | 55 | 7 | A killed `upgrade`, failovers with a synced slot, rolling edits |
| The fixes for sinks, configs, names and the store | 44c8c3ed | 25 | 8, most of them caused by those fixes | An upgrade with numeric keys |
| The fixes for torn commits | 493562f1 | 30 | None, but it could run almost nothing | An upgrade from 0.6.0 in mid-copy |
| The fixes for kept rows and lanes | 455bae87 | 30 | 2, both open | Returns with no loss; a stored copy through an upgrade |
| The fixes for rights and arrivals | 91234269 | 20 | 6, five of them caused by those fixes | The upgrade from 0.6.0, on PostgreSQL 14 and 18 |
| The fixes for the client and the commands | 3f3407b7 | 20 | 1, open | Growth with a pause, `tail` and `purge`; a backlog of 160 MB; blobs |
| The fixes for torn commits and fresh copies | 3f8ad8ad | 28 | 3, all open, and one caused by those fixes | 33 node kills and 10 tears; over 300 tables' fresh copies |

The machine was overloaded for much of that time, so none of them judged lag. No fix's cost in speed has been measured.

## Where to look for the open finds

All of these causes come from reading.

| find | likely cause |
|---|---|
| A kill before a transaction's first write passes for a tear. 0.6.0 passes. | The empty transaction's abort marker follows the last commit's. `Finisher` takes `Markers.BOTH` for a possible tear, and `CheckpointScan.marker` gives each part an intent. |
| A kept partition doubles after a detach beside a halted shard, `new-epoch`, `--keep-rows` and an attach. | `LaneOutput.forgive` notes no rows for a lane that has not started, and `Leftovers` skips a placement with a debt. That does not explain why a healthy second lane doubled too. |
| A keyless one doubles if the checkpoints are lost while it returns, paused, from an excluded schema. Seen once. | Not traced. Its deletes came, and 100 reads too many followed. |
| `tail --follow` skips a topic. | `TailCommand.present` gives only the latest placement. |
| A client throws at records that `--fresh` has given up. | A report counts them before the truncate's jump. |
| Two brokers that are replaced in turn lose a chunk. | Nothing makes the two copies of `ChunkCopies` again. |

Three leads were not followed. `PurgePlan.goesOnIn` passes over a dropped table's placement if its namesake got more partitions. A consumer of events may get no cut while a dropped table has one failed and one pending lane.
And one run of many migrations on PostgreSQL 15 had every event, but five lanes with a gap from 0, which 0.6.0 had not shown.
