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
