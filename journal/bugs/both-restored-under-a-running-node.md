# A running node missed a restore of Kafka and the source to one moment

**Found by** a review of the limits.

**Seen.** Both were put back from copies of one moment, under a node that ran on. It took that for a restart, and did not stop in three minutes.

**Cause.** [The proof](../restores.md#what-no-design-can-close) that nothing can tell is about what is stored. It overlooked the memory of a node, and each role threw that away when it started over.

**Fix.** A node that has been the relay notes each second where the first shard's journal and reports end (`RestoreWitness`). If both have gone back, and the source's run is another, it halts the pipeline as for any restore of Kafka.

| turned down | why |
|---|---|
| Have a merger remember its last commit | Its shard may go to another node, and a torn commit would look the same. |
| Halt whatever the source did | A source that has run on sends a short loss again, and the same records are made. |

**Cost.** Four requests to Kafka a second, on each node that has been the relay. Output can flow for up to a second before the halt; `new-epoch` takes that back.

**What remains.** No such node outlives the restore, or it sleeps until the journal has grown back.

**Test.** `NewEpochIT.aNodeThatOutlivesARestoreOfBothToOneMomentStopsThePipeline`, `RestoreWitnessTest`.
