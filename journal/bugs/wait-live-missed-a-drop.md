# `--wait-live` exited 0 before a dropped table's deletes were out

**Found by** an outside tester of the operator's tools.

**Seen.** After `DROP TABLE` of a `debezium` table with 1.5 million rows, the command exited 0 with none of the deletes in the topic.

**Cause.** It looked only at the tables that the source lists.

**Fix.** It also waits for each included table that is gone and still has rows, until that is retired. If such a table has failed, the command says so.

**Cost.** The command waits for those deletes.

**Test.** `IncompleteOutputIT.waitLiveWaitsForTheDeletesOfADroppedTable`.
