# A `REVOKE` just before a restart of the source passed for a restore

**Found by** an independent tester (a model), in a random run and then in 4 of 4 aimed ones.

**Seen.** Tidemark's role lost `SELECT` on one table, and PostgreSQL restarted before the next heartbeat. The whole pipeline stopped, saying that the source was restored. The only way on emptied every table downstream.

**Cause.** After a restart the relay skims the log for the commit that each shard's last batch names. A commit that only takes a right away is delivered because the gates refuse the table, and a skim does not ask the gates. So the skim never met that commit.

**Fix.** A skim is told of every commit that the server sends, with no entry if it has none. It then does not matter why a relay delivered one. The store's tail decides what to deliver without the gates, and needed no change.

**Cost.** None outside a skim.

**Test.** `SkimIT` compares a relay with a skim for eight kinds of commit. The three with a `REVOKE` failed without the fix.
