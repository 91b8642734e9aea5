# Kafka can lose a transaction's markers

## The problem
A fault test killed a lone broker under load. After one restart in four, a shard could never read its
checkpoint again: the transaction log said that a commit was complete, but its partitions had no
commit marker.

Kafka 4.4's coordinator skips the marker of a partition whose leader it cannot find, taking it for
deleted. A partition that merely has no leader, as while its only broker starts, is skipped too.
`LostMarkersIT` brings this about at will, for commits and for aborts.

The records then hide all later ones from `read_committed` consumers. Worse, the next marker of that
producer settles them: a later abort drops committed records, and a later commit shows aborted ones.

## Options
None was timed; they differ in what they can get wrong.

- **Commit an empty transaction over the partitions.** It needs no extra rights, but a crash before
  its commit ends in an abort, and it would also commit records whose abort was lost.
- **Decide from the checkpoint partition.** That partition's marker can be lost as well.
- **Ask the coordinator, and write the marker directly.** Chosen.

## How it works
No transaction begins until the last one's markers are [replicated](bugs/unreplicated-marker-was-trusted.md) in all its partitions, so only the last can
lack markers. That costs one more request for each commit. An owner that finds one missing gives up
its epoch. Markers are written only for an epoch that has ended, so a late copy of one touches nothing.

Each request to fence raises the epoch by one, and an owner never aborts by itself. One epoch up, the
coordinator's state is `Empty` if the last transaction was committed and `CompleteAbort` if not. The
next request erases that, so a successor looks, and writes what is missing, before each of them.

## Two successors at once
Two requests can land with no look between them. The first design took that for an abort, which could
leave a hole or a repeat in `seq`. It also wrote commit markers before fencing, and a second
successor's late copy could then commit half of the owner's next transaction.

These were thought through, and none was built:

- **Fence only if the epoch is still the one seen.** Kafka takes a second such request for a retry,
  and gives both successors the same epoch.
- **Record the decision ourselves before each commit.** That costs every commit a round trip, and a
  record that lands late lets two successors decide differently.

Chosen: **do not guess.** Records that are open two or more epochs down have an unknown outcome. The
successor deletes the shard's checkpoints and only then aborts them. Whoever owns the shard next
finds no checkpoint, so its tables get a `truncate` and a fresh copy, and a `debezium` table fails.

### Recovering the outcome
The likely way there is a broker that loses a commit's markers as it starts, while two successors wait for
it. Both then see `CompleteCommit`, and that is proof: what was open before the coordinator said so is
committed. Each now notes those records, and commits them after its own fence, however far the epoch has moved.
The note counts only if the broker that said so also granted the epoch, as a deposed coordinator
could speak of an earlier commit. `LostMarkersIT` gives the shard up without this.

Still unknown is a transaction that ends, and loses a marker, in the milliseconds between the look and two
fences. These would not settle it:

- **The checkpoint partition.** If it shows nothing open, the last transaction was either committed there or
  aborted before it got there. Telling which takes a replay of the merge, inside the fence.
- **An abort marker in another partition.** It proves an abort, but a lone broker loses all markers alike.
- **Kafka's transaction log.** It has the answer until it is compacted, but it is internal, and few users may read it.
