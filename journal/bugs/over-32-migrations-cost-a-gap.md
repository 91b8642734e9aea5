# Over 32 open migrations cost a new table a gap

**Cause.** Adding a table locks its publication until the commit. With all 33 locked and an administrator who is no superuser, the table waited for a node, and its first changes were in no stream.

| option | why not, or why |
|---|---|
| A spare for each transaction that can be open | Every stream would name them all, and every mark hash them. That is 5,000 on a large managed server. |
| Name publications that do not exist yet | Version 18 logs a warning for each whenever any publication changes. Up to 200 such names wrote 8 MB in one reading. |
| **The migration makes a spare** | Only a migration that finds all in use pays. Later ones use it too, so their number follows the most migrations that were open at once. |
| **It takes that spare from a reserve** | To make one needs version 18, where a stream may name a publication that is younger than its log. One that was made beforehand serves on 15 to 17 too. |

The reserve has an empty publication for each of `max_connections`, `max_prepared_transactions`, `max_worker_processes` and `max_wal_senders`. No stream names them and no mark hashes them.
The set-up makes it whatever the administrator is, as a superuser can be demoted later. A node refills it when it connects.

- One that was made beside the slot is taken only once the slot's `catalog_xmin` has passed it. [That is what remains](../limits.md#what-postgresqls-log-lacks).
- Taking one alters its row. So two migrations cannot take the same, and its options are set whatever was done to it before.
- A message names the spare. A relay that has not named it waits until queries show that commit, and restarts. So no relay passes the commit without it, and the next one finds it in the catalog.
- The name is random, and a function of that name in Tidemark's schema marks it. By a prefix alone, any user could have had the relay read a publication of theirs.
- The guard leaves such a spare out while its row is as old as that function. So making one costs no gap, and altering, renaming or dropping one is noticed.

**Cost.** Each look at Tidemark's publications probes one more index. Together with the notes of working copies, 4,000 `CREATE TABLE`s took 34.4 to 35.4 s of CPU against 31.3 to 38.2 s without, and their drops 6.6 to 8.0 s against 6.0 to 7.3 s.
Those were three alternating runs on a busy machine, so a difference of a tenth would not show.

**Tests.** `PlainAdministratorIT`, and `SourceLimitsIT.aTableThatIsMadeWhileEverySpareIsLockedHasNoGap`.
