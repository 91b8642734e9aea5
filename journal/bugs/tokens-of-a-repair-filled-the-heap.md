# A repair by page beside hundreds of writers ended the node at every start

**Found by** an independent tester (a model).

**Seen.** A keyless table of 24 lanes was repaired while 400 sessions made short transactions elsewhere. A node of 256 MB died at 42% of the scan, and again after each start, even once the sessions were gone.

**Cause.** Each of up to 8,192 reads has a token, which lists every open transaction. Each lane kept all of them in memory and in every checkpoint.

**Fix.** Once a lane has 64 KiB of tokens, `PageTokens` moves them into a block of `_windows`, and keeps a copy on the spill disk. The checkpoint has only the blocks' addresses. A fold loads each read's lowest and highest id, and reads a list only for a change whose id lies between them.

| option | why not |
|---|---|
| Pack the ids, and share them between lanes | Each lane's checkpoint would still have over 3 MB, every two seconds. |
| Drop the ids that have no change in the window | To know those takes a pass over the window, which can have many gigabytes. |
| Make the reads larger as the tokens grow | Snapshots would be held longest just where the source is busiest. |

**Cost.** A merger waits for one write to Kafka for each block, and a successor fetches them all before its first fold. There are at most about as many as the scan has pieces. A successor fails the table if Kafka has lost one, as it does for a window's changes.
While `_windows` refuses writes, the tokens stay in the state as before. Checkpoints of 0.8.0 open as they are.
But a node of 0.8.0 would overlook the addresses and misjudge the repair, so the state's version is now 7. From 0.8.0 the upgrade rehearses each shard that is not halted, and rewrites only the catalog.

**Tests.** `PageTokensTest` and `ArchiveFormatTest`. The simulator mostly has a step so small that every token is moved.
