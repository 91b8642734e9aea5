# A new epoch asks nothing about rows

## The problem

Under `on_drop = "keep"`, `new-epoch` had to guess whether a table that was gone had been dropped, renamed or undone by a restore. Where it could not, the lane stopped for
`resnapshot --keep-rows` or `--delete-rows`. That took `Doubts`, `Leftovers` and `Undone` (386 lines) and a verdict in each debt, and it still lost or doubled rows in four listed cases.
[every-topic-mirrors.md](every-topic-mirrors.md) removes the promise behind it.

## What is left

One rule, in `LeftRowRules`: a lane gets a debt unless its rows stay. They stay if it has retired with them, or if its relation has lost its name while it is excluded or under `"ignore"`.
A lane with no debt has no means to delete anything. Its tombstone counts its rows, and so closes the name.

| case | choice | why |
|---|---|---|
| Under `"ignore"`, the name has another id | The name is closed | It may be a nightly table that was made again, or a restore from a dump. A stop costs one command, and a wrong delete may cost the only copy. |
| Under `"ignore"`, the id has another name | A rename, so the rows go. After a restart of the source they stay. | A restored source hands the same ids out again. |
| An excluded table still has its name and id | A debt, as before | Including it again needs no command. |
| An excluded partition was renamed | Its record gets the id back | The epoch forgets all ids, and the coordinator needs this one to refuse the new name. |

## After a restore of Kafka

Each `debezium` table used to stop for `--emptied` by itself. That needs a record of every topic that a table has been in, and a restore can take just that record.
`ForgottenMoves` and a guess at tables that "may have been captured" found some. No code can find a move that was both made and undone in what was lost.

So the command asks once for all sinks, whenever the config names the format at all. After `--emptied`, a debt is that of `resnapshot --fresh --emptied`:
keys that the topic still shows are deleted, as a sink may read them again, and a table with no key gets no deletes.

| turned down | why |
|---|---|
| Let `--kafka-restored` mean that the sinks are emptied | Scripts for 0.7.0 pass it with no such step. |
| Ask also when only some shards have gone back | Their catalog is whole, so each table can still stop by itself. One unclean election would empty every sink. |

`ForgottenTopicsIT` and `NewEpochIT` show it on a real broker.
