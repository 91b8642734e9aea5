# A second sight hid a restore of Kafka, and let a secret out

**Found by** the simulator, in seed 1000001200 of commit ac755e01. Later commits passed that seed only because they drew other faults.

**Seen.** A new pipeline recorded which columns its lists mean (`FirstSight`). A migration renamed the secret, and gave its name to a new column. Kafka was then restored to before that record.
The coordinator took the pipeline for new, and sighted the table again, by names. The relay made a gate from that, and the new epoch trusted the gate, as its ids were unchanged.

**Cause.** The source keeps how far the catalog has come, so that such a restore is noticed before anything is decided. `FirstSight` wrote before anyone had compared the two, and its record made the catalog as long as it had been.
The simulator was more lenient still: its catalog did not count records of gates at all.

**Fix.** `FirstSight` compares first, and tells the source as soon as it has written. The simulated catalog now counts those records.

**Test.** `FirstSightTest`.
