# A late marker beside parking stopped a shard

**Found by** an independent tester (a model), by reading, and by a developer.

**Seen** in tests on a real broker. The shard halted until `new-epoch` if its merger died after a late marker had committed records that were being parked or drained.
So it did if a torn commit's only committed part was denied at the takeover, once that denial ended.

**Cause.** A successor compared what lay beyond a saved offset with the merger's next records. Drained records are older than those, and parked ones are in pieces.

**Fix.** Records that are ahead are matched table by table, first with the table's backlog and then with the merger's output. A denied part needs nothing more, as its records are made again and parked.
What is ahead in `_parked` itself is saved with the offsets as a *stray* stretch, which no read enters.

**Turned down.**
- Waiting for a denied topic after every aborted transaction, which the marked test asked for. A plain death and a denial would then hold up the shard. That test gave way to one on a real broker, which demands each record once.
- Counting the strays as parked. They can end inside a record, and earlier records of their table can have been aborted in its topic.

**Cost.** A few bytes in each commit, until the backlogs have passed the stretch.

**Left.** If the checkpoints are then lost too, `new-epoch` knows of no strays, and a kept table's can come twice. That was read, and not run.

**Test.** In `TornCommitIT`: `parkedRecordsThatALateMarkerHasCommittedStopNoShard`, `norDoTheyComeTwiceInANewEpoch`, `drainedRecordsThatALateMarkerHasCommittedAreLeftOut` and `aDeniedPartMayBeTheOnlyCommittedOne`.
