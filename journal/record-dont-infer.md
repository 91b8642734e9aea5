# Record, don't infer: the design of 0.6.0's safety

## The problem, and how we knew

0.5.0 has 96 known issues, 16 more than the release before its last bug hunt, and 58 are wrong rows, lost events or leaks.
None lies in the merge. Forty come of four policies that work out, from damaged evidence, something that nobody wrote down:
what a lane had emitted before a loss, where a secret's values went, which table may hold a key, and why a table is gone.
Each fix added a flag (`SavedLane` went from 21 fields to 30), and each flag met the other three policies.

| option | why not |
|---|---|
| Go on patching | Five rounds of it raised the count. At least 64 files in bugs/ amend an earlier fix. |
| Drop the features (`keep`, exclusions, shared topics) | The customer uses all three. |
| **Record each fact where it is decided, and stop where the record ends (chosen)** | Costs an operator's command after faults that the brief does not ask us to heal. |

## The fault model

| | faults | answer |
|---|---|---|
| Healed | Any death, pause or cut of nodes, of a minority of brokers or of the source; log expiry; a dropped slot; failover; any DDL with the triggers on | No operator. A gap only where the source has discarded the log. |
| Stopped | Kafka loses acknowledged data; the source is restored; Tidemark's topics are deleted | Nothing wrong is emitted, `status` says why, and one command makes the output exact. |
| Not covered | A superuser hides DDL; Kafka and the source both forget the pipeline | `verify` finds the effect. |

## The invariants

Each has one place in the code, and a file of its own here with the mechanism and what was tried.

| | invariant | file |
|---|---|---|
| L | Nodes open only the present formats, and know only the present rules. `tidemark upgrade` alone knows the old ones. | upgrade.md |
| R | A merger goes on only from a checkpoint of the present epoch, with an unbroken journal. Otherwise it emits nothing. `seq` jumps only to a number that a mark carries. `merge` has no clock that reaches its output. | lost-history.md |
| A | Every record is in the transaction that saves its place. | one-delivery.md |
| D | A lane is emptied only by the source's logged `TRUNCATE`, by a start mark, or by a retire mark that says so. DDL, gaps and losses only freeze it. | lane-states.md |
| K | A partitioned table's topic holds exactly its attached leaves, on the root's shards. No leaf starts while another may owe deletes in its range. A key's lane depends on nothing but its values. | families.md |
| X | A cell of a restricted table enters the journal only if the gate in force at that position allows its column, by number, and the row's names are the gate's. | gates.md |
| G | A lost right shuts the gate before the next commit is journaled. | gates.md |
| N | From its creating transaction on, every included table has a lane that takes its events or shows an open gap. | new-tables.md |
| S | No image is larger than a limit that the capture carries, and no lane's topic can hold up its shard. | parked-lanes.md, any-row.md |
| T | What the source cannot prove is a gap or a refusal. Only a holder of the pipeline's key can write a mark. | trust.md |

## The shared base

Parallel copies, growth and `evolve` come next, and need the same four things as K and X. So they are settled here, once.

**Column ids.** `Column.id` is the source's own number for a column. It survives a rename, is never used again in its relation,
and means nothing in another relation or epoch. Whatever must outlast DDL names columns by id: gates, hashes and chunk columns.
Images still go by place.

**Two hashes, each over a recorded list of ids.** A capture carries both lists, so no node derives them.
- The *lane hash* picks a row's lane. For a key it takes the cells in the order of the columns' names, with a decimal's trailing
  zeros cut whatever the type or the settings. Names order it because the leaves of one table, and a table that is swapped in,
  number their columns differently. A table that an earlier release placed keeps its order in its placement, so no row moves.
- The *axis hash* orders a chunk's rows and cuts chunks. It holds for one generation.
- A keyless table records the columns that it had at its start. A column that is added or renamed later then moves no row.

**Placements have versions.** A lane's identity is its table, its placement's version and its index, never its shard. A placement
lists, for each lane, its shard and its partition of the topic, so a shard may come to own several. A move ends the old version's lanes
and begins the new one's at one mark.

**One record for each table in the catalog.** It has a version, the placement, the relation, the chain of parents, the gate, and
whether the table was among the pipeline's first. A write stands only if it directly follows the version before, so nodes that race agree.
A change takes effect at a place in the log: the record is stored first, then a mark or an announcement carries it, and mergers and readers
know only what they were carried. The relay needs the gate of each position that it may read again, so a record keeps its earlier gates until the slot has passed them.

## One path for a lost history

Every detector writes a halt to the catalog, and does nothing else. `new-epoch` fences all shards, chooses an epoch and a base for `seq`
above everything that it can find, and stores both. A merger with a checkpoint of an earlier epoch starts blank. Each table that exists gets
a fresh start with that base. Damage to one table fails that table, and `resnapshot --fresh` carries a new base in its mark.
Clocks are read only by those who write marks.

## What came of it

[known-issues-closed.md](known-issues-closed.md) judges each of the 58, and [outside-check-0.6.0.md](outside-check-0.6.0.md) has what testers then found.

- **The program did not shrink.** We guessed 4,000 lines fewer. It grew from 69,227 to about 71,500, with 2,200 more in `upgrade`. Parking, blobs, arrivals and moves are new, and roll calls, the vote on leaders and the search for a lost catalog's tables all stayed.
- **The gate is not in the table's record.** It follows a relation through renames, and only the relay writes it, so it has a record of its own.
- **The families and the new epoch were designed apart, and most wrong rows that are left lie where they meet.** A blank lane does not know which keys its topic holds under another placement, key or name. Neither simulation runs the two together, which is the next thing to build.
- **A move begins at the coordinator's mark, and should begin at the DDL.** Between the two, a detached table still writes to its root's topic. Under `"keep"`, `DETACH` and then `TRUNCATE` left 0 of 50 kept rows.
- **A move's tombstone says `leavesRows` for good.** That is the likely reason (read, not proved) why a partition that has once moved gets no deletes in a new epoch. To see it: attach a filled table of 50 rows under `{root}` and `debezium`, back up, insert 50, restore, run `new-epoch`. A sink by key keeps 100.
- **Eight authors on one machine of 32 cores made the tests the bottleneck.** One whole run took 50 minutes beside their own, so fixes for the late finds did not fit.
