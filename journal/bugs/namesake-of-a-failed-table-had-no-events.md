# A failed table's namesake had no events, and no gap record said so

**Found by** an independent tester (a model), who traced the simulator's seed 58943 and showed it on real processes.

**Seen.** Kafka had lost a table's own topic, and a migration replaced the table. The new one had no events until an operator acted, and its events topic was silent. It was also silent for a namesake that was refused at its birth.

**Cause.** A lane with lost records refused to follow any new table, though an events topic does not depend on those records. And only a lane that had been following wrote a gap record as its events stopped, so one whose name was vacant wrote none.

**Fix.** Such a lane follows a namesake that has an events topic, and stays failed. The gap record no longer depends on the cause: a lane writes it at the commit of any transaction in which its events have become missing.

**Tried.** Writing it at once, as before. A rename into a free name is missing for a moment, between its alteration and its arrival, and would get a needless record.
And writing it for every table that cannot be followed: a tester found that one which is granted just after its birth, before its first row, then got a record for nothing. Such a table now waits for its grant, as before.

**Cost.** One more gap record where a table takes a name and cannot be followed at once.

**Tests.** `EventsWriterTest.aNamesakeHasEventsWhileItsLaneHasFailedForALostTopic` and `aGapRecordComesAtOnceWhenATableTakesAFreeNameAndIsNotFollowed`.
In the simulator, `EventsTopicOracle.requireWordOfAStop` failed 2 of the seeds below 700 without the fix.
