# A new epoch discarded a kept table's parked rows

**Found by** an independent tester (a model), from an admission in this journal.

**Seen.** A kept table with 101 parked rows was dropped, and its shard lost its checkpoints. After `new-epoch` none arrived, and the command did not speak of them.

**Cause.** Only the checkpoint knew the backlogs, and a blank shard trimmed all of `_parked`.

**Fix.** `new-epoch` lists such tables, and rebuilds the backlogs of kept ones (`ParkedSalvage`). `_parked` can still hold records that were delivered or given up, so a backlog begins above both the reported `seq` and the last record in the topic.
The blank shard delivers them as any owner would. To wait for the topic instead would have held the whole recovery up.

**Cost.** The command reads `_parked` once. A kept table that still exists stays `failed` after the epoch until its topic takes the records, or `resnapshot --fresh` gives them up.

**Left.** A table that is gone has no lane, so `status` does not show its backlog. Its last report does not count these records, and has an error. Parked `early` records are given up, in the epoch's gap. The simulator does not keep parked records across an epoch.

**Test.** `KeptParkedRowsIT`.
