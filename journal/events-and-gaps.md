# Every change is an event or lies in a gap

## The problem

Two trials of 0.3.0 broke P2 while every row count stayed right. After lost log had hidden a swap of
two tables' names, changes appeared in `early` as the other table's. After lost log had hidden a
refusal, inserts had no event and lay in no gap. Both came from one flag, `following`, which three
classes set and which a gap left alone.

The simulator had checked rows only. Once it also compared each event and each change with the
source's true history, 59 of 300 seeds failed on 0.3.0: 6 with an event of the wrong table, and 53
with a change that nobody was told of.

## The ways to lose an event

| way | answer |
|---|---|
| Lost log, a lost journal or catalog, or a restore hides DDL. | The lane stops following, and the gap lasts until its next start. |
| DDL commits between a table's description and its start mark. A lane that does not follow the relation never heard of it. | A watch mark comes first, and the source is asked again after it. The lane ignores a start whose watch saw DDL or a gap. |
| A transaction writes before the table is published, and commits after the start. PostgreSQL leaves that write out of the log. | The gap stays open until the copy's barrier has passed. |
| A chunk value has no order, as with an unknown enum label. | The lane freezes and sends that change to `early`. |
| A truncate arrives while the lane waits for its start. | It is emitted. |
| A table starts late. | Its first gap begins at zero. |

## Options for the race at the start

None was timed, as they differ in what they can promise.

- **Write the start mark under the tables' locks.** It is the simplest to reason about, but a frozen
  coordinator would hold 200 locks, and renaming a schema takes none of them.
- **Send every DDL entry to every shard, and compare it with a token in the start.** One migration of
  10,000 partitions would be journaled once for each shard.
- **Hold events back until the first read has confirmed the name.** That needs an unbounded buffer.
- **Watch, and ask again** (chosen). It costs one more description of each table and two more
  commits for each 200 tables.

The first idea was to watch before the one description. It fails twice: publishing a table is itself
logged as DDL, and a watch routes the table's rows into the journal before its excluded columns have
been checked.

## Found afterwards

- One seed in 14,000 dropped a key between the description and the watch, so that early changes went
  to the wrong lane. The second description now compares the key too.
- After a lost journal, the gap began at the checkpoint and so disowned events that had been delivered.
  It now begins at the last commit, and any change in what a lane follows forces a checkpoint.
- Five seeds in 225,000 still lost an event silently, after 150,000 had passed on code that differed mainly in its timing. There were two causes.
  A commit could save a lane without reporting it, and the successor then took its gap for reported and replaced it by a later one.
  Now every commit that saves also reports. And a commit inside a long transaction cannot save, so after a lost journal it vouched for a
  lane that had lost its table just before. Such a commit now says that the state is behind, and the gap begins at the checkpoint.

## What remains

The tables that a new pipeline finds get no gap, because consumers would otherwise have to ignore one
for every table. Their events begin with the transactions that begin after their start.
