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
No transaction begins until the last one shows as closed in all its partitions, so only the last can
lack markers. That costs one more request for each commit. Fencing erases how the last transaction
ended, so a new owner writes lost commit markers before it fences, and lost abort markers
afterwards. An owner that has had to write its own markers ends its epoch, so that a successor's late
copy of a marker cannot touch its next transaction.

The old owner can still commit, and lose a marker, between the successor's look and its fence. The
epoch tells that case apart. A fence raises it by one, or by two if it has to abort a transaction,
and an owner never aborts by itself. So what is open exactly one epoch below was committed. That
also holds for the next successor, if this one dies after its fence. A fence that got no answer is
not repeated before another look.

One case is left: two fences land after such a commit with no look between them, which takes two
successors at once. The commit is then taken for an abort, and the lane has a hole or a repeat in its
`seq`, which consumers and `verify` see.
