# An outage in the middle of a copy ended the node at every start

**Found by** a [search for buffers with no bound](../buffers.md).

**Seen.** A node of 128 MB was killed while it copied eight tables, and 500,000 transactions then wrote to all of them. It ran out of memory at each of the next two starts. The heap had 2.3 million doubtful commits.

**Cause.** A lane remembers each commit until a logged token has seen it. Tokens come with heartbeats, and log that was written while no node ran has none.

**Fix.** After 5 s of the source's time with no token, each 1,024 commits are joined into one span of ids. A span is doubtful while any id in it is unseen. A fold goes by each change's own id, so the output is the same.

| option | why not |
|---|---|
| Join by their number alone | A busy table has that many between two heartbeats, and any long transaction would then keep its window open. |
| Forget the oldest, as `RollCalls` does | One may still wait for a synchronous standby, and its rows would be lost. |

**Cost.** A transaction that began in the outage and is still open keeps the window back to the outage's start until it ends.

**Test.** `DoubtfulCommitsTest`.
