# A running node missed a restore that fell between its two requests

**Found by** `NewEpochIT.aNodeThatOutlivesARestoreOfBothToOneMomentStopsThePipeline`, in one full run at a load of about 200.

**Seen.** Kafka and the source were put back under a running node, and the pipeline went on.

**Cause.** By reading, as the node logged nothing of it. `RestoreWitness` asks for the journal's end, and then for that of the reports. If the broker goes down in between, the second answer is from after the restore. That passed for one deleted topic, and replaced what the node remembered.

**Fix.** If the reports have gone back, it asks for both again.

**Cost.** One more look in that case.

**Test.** `RestoreWitnessTest.aFormerRelayHaltsIfTheRestoreFallsBetweenTheRequestsOfOneLook`.
