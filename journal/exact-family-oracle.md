# What the simulator checks of partition trees

`FamilyOracle` passed any extra row under `on_drop = "keep"`, any missing event once the log had expired, and all events after a lost history.

Now every change has one event or lies in a gap that was reported, of its table or of a shard. That found [a lost route](bugs/move-across-an-epoch-has-no-route.md).

`LeftRowsOracle` has three rules for kept rows. Its first draft failed 15 of the seeds below 2,000.

| rule | excused |
|---|---|
| An extra row stood in its table at a drop or a detach, and the table has not been live in that topic since. | Its placement has reported an error, and the table had the row when it was last live or later. Or the operator was asked, who always says to keep. |
| No table brings a key that a sink has from that same table. | The operator's answer |
| A row that stood at a drop or a detach is not taken back. | A later attach, rename or truncate, a renamed root, a namesake's truncate, or an error after two lost histories |

It shows [the doubled rows](bugs/returning-table-doubles-kept-rows.md), and found [a loss in a move](bugs/move-takes-a-dropped-tables-kept-rows.md). The excuse for a renamed root came after that find, as a drop just after the move's mark still loses the rows.

Topics that the config has given up are still not looked at, and no partition tree meets a failover.

## Four more holes

| the oracle passed | it now demands | planted fault |
|---|---|---|
| After an expiry of the log, a missing event in any shard's gap | The table's own gap, unless one of its shards had no lane for it yet | A lane announces no gap. The old oracle caught that too, in 15 of 200 runs; the new one does in 32 of 300. |
| Anything in a topic that the config gave up | That it loses no row of a table without DDL, catch-alls aside | Such a move deletes. |
| A truncated row that stays, if its lane had an `error` or had asked | That it goes, unless log or history was lost | A truncate disowns no rows. The old oracle passed that in 300 runs, and the new one fails 5 of them. |
| After one expiry, any missing event of a new table that lay in a gap | The events of each table that arrives after the last such gap, unless it waits for `allow` | A merger ignores arrivals after a gap. |

`FamilyShortcutsTest` plants the first three, and `ShortcutsTest` the last.

Two more changes came later.

- The operator answers `--delete-rows` only in runs with an even seed, and no longer in all. That excuses a lane's deletes only until it is next live, retired or asking.
- `LanesOracle` took any deletes at a retirement for an emptying. It now follows each row. Some may stay only if one logged truncate or rename lies above all that any lane lost, and below all that this one keeps.
  Seeds 73786, 95726 and 95991 of 07f37349 then passed. All three failed again when one lane was made to delete its later rows too. `FamilyShortcutsTest` plants lanes that keep their earlier ones.

[The checks, judged again](checks-that-can-fail.md) says which holes are left.
