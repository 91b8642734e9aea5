# What the simulator found after the redesign

## The first 30,000 seeds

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

## Its speed

A seed takes 57 ms of CPU once the code is compiled (18,000 seeds in 1,033 s, on a machine with a load of 100), so 100,000 need about 3 minutes on 32 cores.
The profile is flat: JSON for marks and checkpoints has 24%, scheduling 13%, the source's model 9% and the oracles 9%. So no code was changed.
A short run is mostly the optimizing compiler: 1,200 seeds took 159 s of CPU with the parallel collector, and 169 s with G1 under the profiler. One process for each core would pay for that 32 times, and was not run.

`-Dfaults` puts chosen kinds of faults into every seed. It found the first leak below in 8,000 seeds.

## Narrower excuses

`Stops` now judges each halt and each lasting failure when it begins. A fault excuses a stop only of what it has touched, and only until that has been started afresh.

| stop | needs |
|---|---|
| A table, for lost records | Its own partition has lost offsets since its last fresh copy, or the partition of parked records has, with records of it. |
| A table, for a lost chunk | Its shard has lost staging since the table was last live. |
| A shard | It has lost its journal or its checkpoints since it last started blank. For other losses, see "What remains". |
| The pipeline | A lost catalog, a restore since the epoch began, or a restart that a lost slot or journal leaves unproved. No failover is enough. |

Giving up parked records is no longer a loss of the shard. `pos` may fall once for each restore, at a lane's first record of a new epoch. Operators' clocks are up to 2 h off in every seed.

## What that found

| cause | how it showed | fix | test |
|---|---|---|---|
| **A new epoch met a gap.** The relay wrote a blank, shut gate for a routed table that had none, and that replaced the last epoch's gate. | A renamed secret in the journal, in 2 of 30,000 seeds | Such a table gets no blank gate. A gate's record also names its epoch, as versions begin anew in each and so did not refuse a held-up writer. | `LogGatesTest` |
| The coordinator told the source how far the catalog had come, and only then read that the epoch had begun. | After a restore of Kafka to just there, `seq`s were used twice, in 1 seed | It reads the binding once, and first. | `TableReconcilerTest` |
| A held-up relay's old batches lay on top of a shard's true head. | A needless halt after a crash, if they were of the last epoch. Otherwise shut gates and a needless gap. | A head below the slot's confirmation is looked for further back, and mergers do not trim it. | `RestoreDetectorTest`, `LateBatchesTest` |
| A promoted standby had not heard of the last epoch. | A halt for a fault that must heal | It is a failover whose gap is the whole epoch. The relay also tells the source of an epoch before its first entry. | `RestoreDetectorTest`, `SourceFailoverIT` |
| Only the clock put a base above those that a restored Kafka had forgotten. | Hidden by right clocks | The source keeps the highest base. | `BasesTest` |
| Giving up parked records counted as damage that no replay can repeat, though it is a mark. | The whole shard halted at a takeover inside a transaction, in 2 of 6,000 seeds | It is replayed. | `LateMarksTest` |
| A start that was decided before a gap passed the gate that the gap had shut. | A live table failed at its next row, in 1 seed | The relay drops it, and the coordinator tries again. | `LogGatesTest` |
| **A table was renamed before a new epoch had taken its gate over.** With a route and no gate, it passed for one that is older than the exclusions. | A renamed secret in the journal | No table passes for that while a gate of the last epoch is unclaimed. | `LogGatesTest` |
| **A dropped table's gate was cleared away, and its log read again.** The second reading, or the first if it was slow, gave it a route. | A listed secret in the journal, in 2 seeds | Such an arrival is refused, and a gate stays until the relay has passed the drop. | `LogGatesTest`, `TableReconcilerTest` |
| **A later table took a first table's name in a gap that no report had shown yet.** | A renamed secret was read, in 2 seeds. The simulated coordinator saw no gap in any report then, so neither proves this race. | A first table gets its gate only after its shards have reported past the list. | `TableReconcilerTest` |
| **A new epoch dropped a lane's parked deletes,** and its last report no longer said that it owed them. | Rows stayed in a sink, in 3 seeds | A parked lane's report keeps the debt. | `SeqBaseTest` |
| **Two placements of one table counted from the epoch's base.** Only a move that was on record at the command got a higher one. | `seq`s used twice, in about 1 of 1,000 seeds | `Placement.baseAfter` adds a stride for each version. | `SeqBaseTest` |
| A table was renamed onto a lane with a debt, which had heard the rename and so took its name for free. | No gap for the lost history | The gap goes by where the lane's events end. | `SeqBaseTest` |
| A relay that read the log again took a renamed table for a stranger, and named a placement that had been chosen since. | A false gap from 0, in 1 of 1,000 seeds | A lane that awaits a move heeds no claim. | `LateMarksTest` |
| One mark retired two placements of a table, and the planner went by name and generation. | Neither retraction ended | It plans one at a time. | `CopyingTest` |
| A catch-all that was moving counted as exposed to its own old lanes. | The move never began | One that is leaving is not exposed. | `FamilyBarrierTest` |
| After a lost catalog, the slower of two operators took a shard's later halt for its own. | A running epoch was blanked | The halt must be of an epoch that has not begun. | `LateCommandsTest` |
| The beginning of an epoch lifted a shard's halt. | A needless new epoch | The halt stays. | `RestoreDetectorTest` |
| Kafka was restored under a running `new-epoch`, whose next write then stood anew. | Wrong rows, as its debts had placements that the catalog had lost | It reads the binding before each shard. | `LateCommandsTest` |
| A table arrived under a name that was moving, and no route led to the old lane's shard. | A false gap | Every shard hears such an arrival. | `RouterTest` |

For the late batches, the slot's confirmation alone could have vouched for the stretch. But after an unnoticed restore of Kafka the shut gate is what prevents a leak, and a batch that is found proves that there was none.
For the base, the source's clock would only have moved the assumption, and a counter in the source would not outlast a restore of both.

Seed 7667 of b2e96e2a ("the log deletes a row that the copy did not find") had the first table's last cause. It fails at that commit, and passes with only that fix applied.

Our first fix for the two operators compared the halt's text. Another change made that text depend on the loss, and for some minutes no new epoch could follow a lost journal: 1 seed in 100 did not heal.

Other causes were the oracle's. It took a lane that was parked before its start for a refused one, and an arrival of a later history for one of the history that a slow shard was still reporting.
It let a start's gap grow to its barrier only if the gap began at 0. And it had to learn that the gap after the promotion above begins at 1, and where a `debezium` lane counts afresh on a shard that has not been blank.

## What remains

- A route with no gate still means that a table is older than the exclusions, which is inferred and not recorded. A relay that is paused between a new table's gate and its route, until the table has been dropped and forgotten, could leave one while that log can still be read again.
- If both Kafka and the source are restored, only the operator's clock puts the base above the lost `seq`s. The bench's store keeps no base.

## The last sweep

At e2a04ded, 6 of the seeds from 0 to 99,999 failed, in 199 s on 32 cores. A seed draws differently at another commit.
The first three failed at 163ee8ba too, and passed there with the fixes below, which are in the code. `LostBacklogTest` scripts the third.

| seeds | cause | fix |
|---|---|---|
| 62113 | The oracle's. A swap gives a keyless table new lane columns by `Mark.Created`, and the oracle goes by the old ones. We first took it for a lost event. | Pass that mark's capture to `LaneFunctions.named`. |
| 91949 | The simulator's. It drew a patience of 0, so the merger made 14,505 commits inside transactions, and went live only after 165 s. | At least 100 ms once the faults are over. |
| 99045 | The product's. `Takeover.checkParkedStart` gives up all of a shard's parked records when one table's are lost. | Fail only the tracks whose backlog begins before the start. |
| 15491, 27451, 50336 | Rows go that a detached partition was to leave. The last two match `KeptDebtTest`. The first is a truncate, for a partition that is detached just after a new epoch. | [Kept rows go only for a stored copy](kept-rows.md). |

## The sweeps for 0.6.0

At 52f3375c, 21 of the seeds from 0 to 99,999 failed. 2067 and 16991 failed once torn commits were simulated. Each cause was read from a trace.

| seeds | cause | fix | test |
|---|---|---|---|
| 55481 | **A start brought other lane columns, and one lane ignored it as stale.** The lanes then dealt rows out differently, so early events could repeat or be missing. | A lane that follows the table takes any start's lane columns. | `UnlikeLanesTest` |
| 70103 | **Kept rows were truncated for a chunk that Kafka had lost.** | The chunk is fetched first. | `KeptDebtTest` |
| 49761, 77536 | **Only a later lane had kept rows to replace, so the first planned no scan.** Those rows went with no stored copy, or the table started again for ever. | It is scanned if any other lane is replacing. | `OneBlankLaneTest` |
| 39996, 55611 | The planner took a first copy that was cut off for one with deletes to come, and waited for ever. | It waits for the reports to pass the scan's mark. | `OneBlankLaneTest` |
| 2067, 16991 | A copy was given up while a refusal waited for its end. The failed lane kept it, which stopped the node. | It ends like any other. | `KeptDebtTest` |
| 20176, 33606, 86151 | A dropped leaf's lane followed a namesake, and so passed for one that had missed the drop. The catch-all asked needlessly. | Its report says that it follows a namesake. | `FamilyBarrierTest` |
| 15571 and five more | After a failover, an unstarted lane asked about rows that no answer could delete. | It does not ask. | `UndoneTableTest` |

Three causes were taken for the oracle's. A [review](changed-tests-0.7.0.md) found the first to be the product's, and it is open.

- 26079, 29483, 90623: records ran ahead of a lost history's last report, and the kept table was dropped before its new copy. It says that it is incomplete.
- 74951: a kept table was truncated between a new epoch and its start, and then dropped. That is the listed limit of a `TRUNCATE` in a gap.
- 95643: after its deletes, a lane reports the scan's position as its generation, so the oracle missed the scan.

At 7f61e143, 4 of the 100,000 failed, in 484 s on 12 threads. None of these is fixed, nor is 66930 of 52f3375c, whose gap began at 0 after three restores.

| seed | what is known |
|---|---|
| 25072 | An early event "is no change of its table", just after the output went back. It may be a repeat. |
| 22193 | A table stops for lost records after torn commits, a restore of Kafka and a trim. |
| 99776 | A kept `debezium` leaf stops for `--emptied` after shards start blank. |
| 97191 | As 26079, with a namesake that a gap then interrupts, so that the report has no `error`. |

Of that range's 7,899 family runs under `keep`, none needed the excuse of `Edges.settled` for two lost histories, though its cause remains. 15 needed the one for a catch-all that asks after a loss.

## The sweeps for 0.7.0

Each fix for the 21 seeds was taken out again, and its scripted test then failed. 66930 [has a fix](bugs/late-batch-widened-a-failovers-gap.md) too.
At 79975cd0, three seeds failed with [needless questions](bugs/partition-asked-about-a-detach-that-was-none.md). 25072, 97191 and 99776 passed there, and were not traced at 7f61e143.

`LanesOracle` requires that no retirement takes the rows of one lane and leaves those of another. Its first form failed 14 of 30,000 seeds. We traced four, and it now allows these three courses:

- The operator says to keep rows that a rename has already taken from the other lanes.
- The config gives a topic up while one lane pays its debt.
- A blank lane has missed a `TRUNCATE` before the drop, and says that its rows may be out of date.

Later sweeps found the following. A seed takes another course at another commit.

| seeds | cause | fix |
|---|---|---|
| 8555 and four more | **A blank lane had no debt for an answer to delete.** | [All lanes ask](bugs/answer-reached-only-one-lane.md). |
| 58116 | **An attach passed for the end of a kept table.** | [It freezes the lane](bugs/attach-passed-for-a-kept-tables-end.md). |
| 7899, 37515 and five more | The oracle's. It demanded kept rows that the operator had had deleted. | It is told of the answer. |
| 22193 | The open bug of `RefilledHoleTest.deletedAbortedRecordsAreNoHoleAfterAnElectionThatNoOwnerHasSeen`; its excuse was taken out again. After a restore of Kafka, a commit's marker was deleted while a write was open. `CommitScan` must take that for a hole. We first blamed the simulated backup, which lacked open writes, but mending only that changed nothing. | That deletion counts as damage. |
| 41654 | The simulator's. A takeover met a hole, and the simulated node did not try again as a real one does. | It does. |
| 77861 | A table's first records came again just after its topic went back. The seed passed once the finishing of torn commits had been changed, and was not traced further. | |

At caf5989f, 12 of the seeds from 0 to 99,999 failed. 8555 and 31667 were [lanes that an earlier loss had retired](bugs/answer-reached-only-one-lane.md). The other ten are not fixed.

| seeds | what is known |
|---|---|
| 7641, 76796 | A new epoch falls within a move, and the table is then renamed. Its new lane does not note that, and goes on with events under the old name. |
| 80981 | A kept `debezium` partition is truncated, filled, and detached during its repair. Its deletes take the new rows too. |
| 10321, 96946, 98631 | After a new epoch, a kept partition's row counts twice, or stays with no drop or detach to explain it. |
| 26056, 79056 | A kept table with two lanes is attached, loses a shard, and is dropped. The blank lane retires with rows in its digest and no `error`, while the other's are deleted. |
| 73451 | After two new epochs, `--delete-rows` deletes five rows of a retired table that had four. |
| 56106 | A commit is finished that was not torn, after the output went back. |

80981 and 73451 have had their fixes since, as have the seeds in which [progress went back](bugs/kept-debt-reported-a-lost-seq.md). Just before 398e9070, 9 of the seeds from 0 to 99,999 failed.

| seeds | what is known |
|---|---|
| 13426, 13831, 68602 | **A renamed secret leaked.** A coordinator sighted its table in a restored Kafka, and the new epoch trusted that. 947c36d6 is meant to fix it, and the sweep was not repeated. |
| 20755 | The oracle's, and fixed. It knew a table's first gate by its version, which a sighting raises. |
| 73786, 95726, 95991 | Open. `LanesOracle` takes any deletes at a retirement for an emptying, but a lane now [keeps the rows written since a truncate](bugs/detach-in-a-repair-took-later-rows.md). We traced the first. All three pass once the oracle allows that, which awaits a review. |
| 88595 | Open. A kept table's empty lane lost records after it had retired, and got a `truncate`. The oracle then demands that the other lanes' rows go. The trace shows no wrong row. |
| 84837 | Open, and not traced. After a new epoch a `debezium` table fails, as its partitions do not suit its key. |

## A later sweep: tables without partitions

These 23 seeds failed after the fixes that followed 07f37349.

| seeds | what is known |
|---|---|
| 11046, 19628, 23109, 28674, 37650, 49692, 53850, 67470, 82584 | Fixed by 70e7ca46. After 7ad1c4fa, the lanes of a table with a former key deleted and copied their rows in turn, without end. |
| 11117, 33666, 87606, 95393 | The simulator's, and fixed by 6fe5ed72. An update of a former key is a delete and a create, and `SimulatedTopics` read back only the first. So a new epoch deleted too few rows. |
| 60269, 62270, 64547, 66194, 79565, 90815, 92973 | Fixed, as the next section says. Each commits inside a transaction and loses staging, and a replay then halts the shard. The oracle excused that until 88f2dfce, which cured it only for holes. |
| 92272 | Fixed. **A secret reached the journal,** as [a crash took back a first gate](bugs/crash-took-back-a-first-gate.md). |
| 41807 | Open. A kept `json` table with three lanes retires, and the shards of two lose their state. Those two then get a `truncate`, which takes four kept rows, while the third keeps its own. Not scripted. |
| 39063 | See the next section. After a new epoch, the replacement of a kept `debezium` table's rows deletes one that the oracle does not count. |

At 141e7441, 11471, 39063, 41807, 59601, 92272 and 95521 still fail. 92272 also fails without the fix for a dropped secret. The sweep was not repeated with the stricter oracles.

## With the stricter oracles

These are seeds of 2e519acf, but for 876, which failed once the halts were fixed.

| seeds | cause | fix |
|---|---|---|
| 60269 and the six like it | **A commit had a chunk that its state lacked.** We scripted three ways there, and traced none of the seven to one of them. | [No commit has](bugs/lost-chunk-halted-a-shard.md). |
| 39063 | The oracle's. An operator had the rows of earlier tables deleted, and its counting mirror had forgotten those. | It remembers them, and only that answer may take them. |
| 876 | **A new epoch took the kept rows of a lane that a move had just ended.** | [That owes nothing](bugs/new-epoch-took-a-forgotten-lanes-rows.md). |
| 64303, 95191, 97399 | A restart of the source at the first start made restricted tables wait. | [Sights outlast that](bugs/restricted-tables-wait-needlessly.md). |
| 61493, with `-Dfaults=SOURCE_CRASH` at a later commit | **A relay of the last epoch read the next one's routes.** | [Open](bugs/held-up-relay-read-a-later-epochs-routes.md). |
| 23, with a draft of that fix | The oracle's, as in 88595. A retired lane with no rows lost records and got a `truncate`, which `LanesOracle` takes for an emptying. | Open. It should count only a `truncate` that takes a row. |
| 1006, with the same draft | **A family never healed.** After one shard started blank, a leaf's second lane had a stored copy to finish, and a sibling's late deletes froze its first. The sibling's own second lane never got a read for its deletes. | Open, and not scripted. We did not find why that read was not planned. |

## The last sweep of 0.7.0

At 2e519acf, 23 of the seeds from 0 to 99,999 failed. At 7360e3b4, 7 did, all with partitions. None has a fix or a marked test.

| seeds | what is known |
|---|---|
| 25231, 26356, 95856 | Two leaves pass the same key in one transaction, and their pairs interleave. So one's `d` takes the other's `c`, which the oracle forbids. Both end in a delete, so a sink ends right. We did not change the oracle. |
| 22666 | After a shard's loss, one lane of a dropped kept table gets a `truncate` and the other keeps its rows. That lane's tombstone had no records, so it may be as in 88595. |
| 86796 | The same verdict. Not traced. |
| 25611 | **A kept row counts twice,** after another table has taken the name and a history is lost. Not traced further. |
| 35786 | **A change has no event and no gap,** in a run with a new epoch. Not traced further. |

## What 0.7.0 left open

| seed | cause | fix |
|---|---|---|
| 35786 at 9e0c30da | The oracle's. Two placements of one name were on one shard, and it kept one `events_to` for both. The lane had said where its events end, and the new epoch's gap covers the rest. | `Followers` goes by placement. |
| 200030 of the partitioned runs, with `"keep"` forced | The oracle's. The old lane had handed the name to a placement whose shard then started blank. The table came and went in that shard's gap, which announces it. | A lane stops answering at that handover. |
| 1006 at 9e97246f | **A real deadlock.** On one shard, a leaf's deletes waited for a sibling's swap. That copy was planned by the sibling's first lane, which the same deletes had frozen on the other shard until they were done. | The swap is deleted, and that wait with it. |

The first two pass at 9e0c30da with only the oracle changed. `MovingNamesTest` scripts what each announces. We could have had the awaited lane announce a gap of its own,
but it cannot know when its move was decided, so it would repeat every old gap of its shard.

## The sweeps for 0.8.0

At 5eebc813, which no longer draws `"keep"`, 2 of the seeds from 0 to 99,999 failed. Both were the oracle's.

| seed | cause |
|---|---|
| 27831 | A lane was taken to answer until its retirement was reported, and not until it retired. |
| 12811 | A table was dropped just before the catalog was lost, so its gate crossed the epoch, and its namesake waited for `allow`. The manual lists that wait, and the oracle lacked it. The namesake may be the same table, back from outside with its columns swapped, so we left the product alone. |

Then the simulator gained [new oracles](simulating-drops.md), which found the bugs listed there.

At a3bcd866 the sweep of 0 to 99,999 shared an overloaded machine. These seeds failed.

| seeds | cause | fix |
|---|---|---|
| 8459, 46479 | A live table was dropped, and its records had expired. Its truncate event said `incomplete`. | It says `dropped`. `ClosedNamesTest` |
| 22179 | The oracle's. A lane that doubts its topic deletes what it finds and then stops, so rows are left below `first_seq` for a time. | It waits for the truncate or the stop, and still compares the rows once the table is live. |
| 6698 | **Rows stayed in a sink.** | [Any expiry now stops it](bugs/given-up-records-expire-unseen.md). |
| 82671 | **A closed name was opened.** It was moving when a history was lost, so its lane became a debt, which forgot the rows that had been left. | See below. |

That sweep was stopped before its end. At f28eed0c another had found these when this was written, and had not ended either. All are `debezium` tables.

| seeds | cause | state |
|---|---|---|
| 57261, 82671 | **As above,** under `"ignore"`. | They pass if a closed lane gets no debt. |
| 61916 | **A closed name was opened,** under `"ignore"`. A lane with a debt reports no settings, so its move within the topic did not inherit its rows. | It passes if the config is asked. |
| 90593 | **A keyless table's rows were deleted from a sink that had been emptied.** A second history was lost before its start, and forgot `--emptied`. | It passes if such a debt counts no rows. |
| 10122 | **Rows stayed in a sink.** By a short look, records ran ahead of a report with no rows, and expired before the new epoch's deletes. That is [6698's cause](bugs/given-up-records-expire-unseen.md), in `Debts`. | Open. It needs the reported seq in the debt. |
| 12847 | An operator had a closed name's rows deleted, and its table was dropped meanwhile. The deletes say `incomplete`, though drops are ignored. | Open |
| 27600 | The deletes of a keyless table include a `read` that says `recopy`. | Open, and not traced. It may be a wrong row. |

Seed 71316 fails like 27600.

At 2bc16e44 the whole sweep ran to its end, and 9 of the 100,000 seeds failed: the eight above, and 75875. That has a negative count like 90593, and is not traced.
All nine were then traced and fixed. [What a debt must carry](what-a-debt-carries.md) has their causes.

## After `evolve` and the copy by page

No sweep of 0 to 99,999 ran to its end. The machine had a load of over 100, and seven cores did about 30 seeds a second.

| commit | seeds | failures outside the families |
|---|---|---|
| 8a8c549b | 0 to 29,999 | 9 |
| 1adf9584 | An estimated 65,000 of the 100,000, by its CPU time | 11 |
| a3bd379c, with undecodable commits in every seed | 0 to 13,999 | 8 |
| Just before 145ce2f9, with all the fixes below | 0 to 7,999, families included | 2 |

| seeds | cause | fix |
|---|---|---|
| 45247, 8869 | **Wrong rows.** A successor's windows lacked the changes from before a new empty column. | [Its own entry](bugs/refill-skipped-an-earlier-layout.md) |
| 12847 | **Rows stayed in a sink.** DDL stopped a lane amid the deletes of a fresh copy. Its report then showed no rows and no debt, and a history was lost. | Rows that were given up stay owed. `GivenUpDeletesTest` |
| 17815, 45349, 2515 | **A renamed secret passed,** for three causes. | [Their own entry](bugs/gates-forgotten-too-soon.md) |
| 56944, 91410; three more with that message | The merger crashed. A lane took its lane columns from a start that it ignored, and one of them had since given way to a namesake. | It goes by their places. `UnlikeLanesTest` |
| 2468, 18074, 22874, 26700 | A table stopped after each approval. A start that a lane turned down left it believing in rows of its own. It spent the approval on deleting none, and so kept its old columns. | Lanes agree on rows only at a start that is obeyed. `UnlikeLanesTest` |
| 8822, 2112, 15758, 16668, 93114 | The simulator's. A migration that only wrote to an unpublished table recorded no truth. We first suspected the copy by page. | `Migrations` |
| 19756, 27192 | The simulator's. The second of two equal drops in one transaction passed for a repetition. | `Retellings` |

Each of those passed at its own commit with only the fixes applied, but for the crashes, which have only their unit test. These remain.

| seeds | cause |
|---|---|
| 452 | The oracle's. It learns a lane function from the first record that uses it. One shard reported past a change before the other had emitted it. We saw that event come. |
| 3552, 4065 | Only with undecodable commits. One hides a table's new key, so its early events go on being dealt out as keyless, and the oracle goes by the key. |
| 354 | The simulator's. It shows a schema record before its commit, even that of a fenced owner from an earlier epoch. The oracle then altered rows by stale names. The seed passes if `SimulatedShardLog.schema` asks `isOwner()`. |
| 1850 | A repair after a rewrite that the simulator had not recorded. 4e5b7329 records those; the seed was not run with it. |
| 4439 | The simulated relay sent about one change a batch, at half the rate of the writes. The copy was still advancing at the limit. |
| 6226, 19512 | Needless stops, now in [the open bugs](../docs/open-bugs.md). |
| 4290 | A table failed for lost records after its topic's records were deleted and Kafka was restored. It looks like the open bug of a retention and a restart, and was not traced to its end. |

One change to the simulator is kept as a patch, as it was not run over enough seeds to land: [undecodable commits in every seed](undecodable-commits-in-all-seeds.patch), with which 452, 3552, 4065, 4439 and 6226 fail.
The simulator now stores a lane's last report with its commit, for want of which family seed 49791 had failed.

## Fresh seeds for 0.8.0

A sweep of 100,000 to 119,999 at a02a452b was stopped before its end, after 35 minutes of CPU. By the times of its failures it had run only about 7,000 seeds. Two seeds had failed, and each passes there with only its fix.

| seed | cause |
|---|---|
| 111061 | **Rows stayed in a sink.** [A second `new-epoch` forgot a debt](bugs/second-new-epoch-forgot-a-debt.md). |
| 113170 | **A real deadlock.** [Stalled scans waited for each other](bugs/stalled-scans-waited-for-each-other.md). |

Seed 4290 has now been traced, in the build that had found it. Kafka was restored with a transaction open, and a retention then deleted the last commit's marker before any takeover.
After an election nothing shows whether that open write had filled a hole, so the stop is the [documented one](../docs/kafka.md#a-retention-and-a-long-outage).
The oracle allows it only where the last deleted offset is an aborted one. We did not widen that, so such a seed can fail again.

## The last sweep of 0.8.0

It did not reach 99,999. The machine's load was near 100, so it mostly had three threads, at about 13 seeds a second. No seed from 34,390 on was run.
A first attempt at 9ae76826 was ended after 35 minutes of CPU with no failure, but did not record which seeds it had run.

| code | seeds | failed |
|---|---|---|
| 9ae76826, with the changes of ec84c9db and c963bc01 | 0 to 13,307 | 5079, 11055, 11303, 12347 |
| dabc25fd, with those and 9dece3ac | 0 to 3,199, and 13,308 to 24,137 | 14718, 15075, 18213, 18675, 21086 |
| 094f0909 | 0 to 3,199, and 24,138 to 34,389 | 28854, 30591, 32242 |

| seeds | cause | state |
|---|---|---|
| 1341, in a draft | **A count went negative** in an emptied sink. | [Fixed](bugs/one-lane-asked-for-empty-sinks.md) |
| 30591 | **An events topic lacked a gap record.** A partition was refused from the first, so it had no events topic, and then it moved. Its next placement began as if on time, and only `progress` had the gap. | Fixed: such a move's mark says that it is late. `MovesTest`. No seed below 3,200 takes that course. |
| 14718, 32242 | The product's. `events` was turned off while that topic refused a table's records. `ParkedLanes` looks only at a lane's present topics, so the report no longer shows the backlog, and counts it in `early_seq`. | Open. To show the table as failed would not do, as a fresh copy gives up only the records of its present topics. |
| 28854 | The product's. One shard started blank at the source's present position, and the source was then restored to an earlier one that the journal had not passed. That shard waits until the log is as long again. Its gap covers the stretch. | Open |
| 5079, 12347, 15075, 18213, 18675 | The simulator's, as 4439. The relay sends about one change a batch, and falls ever further behind the writes. | Left. Larger batches would change the test's workload. |
| 11055 | The oracle's, as 452. A swapped-in table lost its key, and a report came before any record had shown its new lane function. | The seed passes if the oracle learns that from the report. We did not land that, as it lets more courses pass. |
| 11303 | The oracle's. `early` had lost its end, so the records that were parked for it were given up, with the gap that P2 names. `ArrivalOracle` lacks that excuse. | Left |
| 21086 | The oracle's. A refused partition was dropped before it was ever followed, which [only `progress` tells](../docs/events.md#gaps). | Left |

So about one seed in 3,000 fails, and any change of timing can bring one into the 3,200 that CI runs.

### Three stops that remain

Seeds 4290, 6226 and 19512 pass at 9ae76826, but only because they take other courses. 4290 and 19512 still fail at 8a8c549b. We fixed none of their kinds, as in each the evidence ends.

| seed | why it stops | what a fix would need |
|---|---|---|
| 19512 | It lost the journal as well as the catalog. Either one shows that the source has not restarted, and without both a swap looks like a restore that gave the ids to other tables. With that proof a rename under `"ignore"` waits for an operator too. | The source's run in each report, which is a public format |
| 6226 | Not run again. A first table's sight counts as from before a gap, where a failover can give a column's number to another. | Proof that no failover lay between the sight and the log. A mistake would be a leak. |
| 4290 | As above: the marker that would show the end of the last commit has expired. | None that we know of |
