# The checks, judged again

A review of 0.6.0 listed the places where a wrong result would pass. This page says where each stands. Rows marked † are judged by reading only.

| what passed, or was never tried | state | by what, and what is left |
|---|---|---|
| A partition's missing event, after an expiry or a lost history | Closed | It needs [the table's own gap](exact-family-oracle.md). A shard's gap counts only while that shard had no lane for the table, now also after a lost history. |
| Any extra row of a kept partition † | Closed | `LeftRowsOracle`, with a planted fault |
| Anything in a topic that the config gave up † | In part | It may lose no row of a table without DDL. That is not checked after a lost history. |
| Kept rows after a restore, a loss or an `error` | Mostly closed | `KeptRowsOracle` knows each history's drops, and judges the end by the one that stands. An `error` needs a fault or DDL since the table was live. Such a lane's rows are checked only against drops, truncates and renames. |
| A new table's missing events, after any loss in the run | Closed, with little exercise | Only a shard's gap since its arrival, damage to that table or a wait for `allow` excuses them. |
| A halt, by its text or by any earlier lost journal | Closed | The relay that halts must itself have found a lost head or no slot. A command's halt needs a standing one, or one that a restore of Kafka has undone. The excuse for a replay went with its bug. |
| Secrets beside restores and lost catalogs † | Closed | They are moved and disguised under all faults. None moves before a node has seen its first table. |
| Secrets in partitions, and in tables with no section | Open | A draft found two leaks, and is not in the simulator as one is open. Column grants and `purge` are not simulated. |
| Upgrades, blobs, forgeries, a restored source in `debezium`, and Kafka's requests † | Open | They are not simulated. Nor did we plant the missing waits for a catch-all again. |
| The checker's blind spots | Not judged here | [Its limits](../docs/checker.md) |
| Faults never run on real processes, such as a joint loss of power | Not judged here | No simulator can close that. |
| Kept rows that vanish after two lost histories † | Open | `Edges` still excuses them if that is announced. |
| A plain table in a pattern's topic † | Open | The workload still begins with a leaf. |
| A count of partitions that depends on who places the table † | Open | `SizingIT` still has a size at which relay and coordinator agree. |
| A large update stops every table on a small heap † | In part | `LargeRowsIT.anUpdateThatIsTooLargeForTheHeapWaitsForALargerOne` |
| A hole spares other forgotten tables, and the merger's guard at 94 MiB † | Open | We found neither assertion restored. [Blobs and halves](any-row.md) have replaced that guard. |

## What the narrower oracles found

They found no bug in the seeds below 20,000. Four of those failed older checks: 11046 and 19628 did not heal, 11117 had a wrong digest, and in 11471 a `seq` fell.

Their first drafts failed for causes that we traced to the simulator:

- A table that has failed for lost records has no events until its fresh copy.
- A lane whose gap is open at a lost history never reports its end.
- A halt of all offers no gap if a shard's halt stands.
- A renamed partition was announced and not published again, which the real trigger does. The simulated one now does too.

`LossShortcutsTest` plants a table that a failover undoes unasked, and a needless halt after a new epoch. Both are caught.
A third, in which a blank shard ignores arrivals, was **not** caught by `ArrivalOracle` in 3,000 seeds. Only three events were owed in a later epoch there, as storms end soon after one begins.

## Secrets in partition trees

The draft gave each table a secret, renamed it in whole trees, and listed it either for all tables or only for the roots. Four of 706 runs leaked.
Three were [a move that routed a table before its gate](bugs/move-routed-a-table-before-its-gate.md).

The fourth is open, for lack of time. A secret is renamed, and the tree's last partition is dropped before the new name is listed. The coordinator remembers that gate under the table's name.
A new epoch then replaces it by the dropped table's empty one, so the next partition lets the secret pass (`NewTablesTest.aSecretsNewNameOutlastsItsLastPartitionAndANewEpoch`).
`GateHistories.later` should keep the remembered steps under the other record's version. That was not tried.
