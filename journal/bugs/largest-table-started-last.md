# The largest table started last

In two copies of 4,003 tables from PostgreSQL on 36 machines, the largest table began after 119 and 137 s, when nearly all others were live. It then took another 36 and 22 s by itself.

**My first guess was wrong.** Autovacuum was at work on that table in the first run, and the publication waits only 2 s for locks. I changed that wait, and the second run, with no vacuum there, went the same way. The change was dropped.

**The cause.** A table of several partitions is not due until each of its shards has reported, so the largest table, which has the most shards, is the likeliest to miss the coordinator's first look.
That look then worked through all 4,000 other tables before there was another. An open transaction that holds the first starts back had the same effect.

| option | verdict |
|---|---|
| Wait for every shard before the first look | One dead shard would hold up every table, and it does nothing for the other reasons why a start is put off. |
| End a look when a larger table becomes due | It needs a second reading of progress in the middle of a look, against an older list. |
| **Each look starts four times as many tables as the last (chosen)** | 25, 100, 400, 1,600 and the rest. Whatever put a table off, it then waits about as long again as it has. It costs four more lists of the tables. |

`TableReconcilerTest.aLargeTableWhoseShardsReportLateStartsBeforeMostSmallOnes` had the table in place 2,001 of 2,001, and now has it in place 26. [where-the-time-goes.md](../where-the-time-goes.md#from-postgresql-with-standbys) has the runs.
