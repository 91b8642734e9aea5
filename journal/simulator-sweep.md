# What 30,000 seeds found after the redesign

13 of the first 12,000 seeds failed, for seven causes. Each was read from its trace. With those fixed, 10 of the next 18,000 failed, one of them for the table's last cause.

| cause | how it showed | fix | test |
|---|---|---|---|
| A table was swapped into a first table's name, and the announcement fell into a gap before the name had a lane. Its start passed for on time. | Changes with no event and no gap of the lane, in 5 seeds | After a gap of the shard, no start is on time. A lane that existed at the gap behaved so already. | `LateMarksTest` |
| `resnapshot --fresh` gave up parked records from where the lanes that it saw had parked. A shard that was behind then parked earlier ones. | Lost events below the gap, in 2 seeds | The mark also goes by the slowest shard's position. | `BasesTest` |
| Two roots swapped names. A new leaf started in the topic while the other root's leaf, whose move was still due, had rows there. | Its deletes took the new leaf's rows, in 1 seed | A leaf under other parents than its record's counts as departed. | `FamilyBarrierTest` |
| A reader's late mark brought a forgotten lane back. So did a late resume. | A false gap from 0, in 1 seed | Only marks that say something to a new lane make one. | `LateMarksTest` |
| One shard of a kept table started blank, so its planning lane cut ranges, while the others waited for a whole copy and had no columns to cut by. | Wrong rows, in 1 seed | Such a lane starts again at a chunk with bounds. | `UnlikeLanesTest` |

Three causes were the oracle's. It now allows an overflow mark that a report called for to arrive after the topic has taken the records,
a `debezium` lane with no records to begin above an operator's base, and an unstarted lane to count early records that a restore of Kafka undid while `new-epoch` ran.

## What remains

None of these has a scripted test yet.

- A partition loses its last record while its lane is parked for a record that is too large. The rest is later delivered on top of the hole.
  The likely cause is that the markers of the refused tries fill the lost offsets, and `Ledger` compares with `offset`, not `seen`. Whether real Kafka always writes those markers has to be run first.
- A crash of the source just after `new-epoch` can halt the pipeline as unproved, though its slot is there.
- If a held-up relay's late batches are the last of every shard when the next relay starts, that one takes the slot's lead for a gap, and shuts the gates.
  Tables with excluded columns then get a needless gap and a repair. The slot's confirmation could vouch for the stretch, but after an unnoticed restore of Kafka the shut gate is what prevents a leak.
- A table whose trigger failed at its creation, and that leaves its name before any list shows it, has no events and no gap. Nothing in the log names it.
- A `pause` must make a lane, as its table may be yet to start. One that races the end of a move can still bring the old lane back, with a false gap.
- The simulator of partition trees has no operator, so it takes the question about a kept `debezium` table's rows for a failure (3 seeds).
- Two seeds were not run to ground: a first table that is parked before its start seems to be held to changes from before it, and a gate's refusal after log expiry came later than the oracle allows.
