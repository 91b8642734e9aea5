# Cuts passed lost events before `gapPos` covered them

**Found by** an independent tester (a model).

**Seen.** After a lost slot, 347 of 704 missing events lay before the last cut with the old `gapPos`.

**Cause.** The client ignored `events_to`.

**Fix.** A lane with `events_to` below a cut has that cut's position as its `gapPos`, if it has failed or its `gap` has begun. Doing so for any other would raise a false alarm at each drop, whose report looks the same. So a consumer of events gets no cut until such a lane is started, fails or is retired.
FraudConsumer now also warns of `cut.gapPos()`.

**Cost.** Cuts of events pause for that time. The events themselves go on.

**Test.** `EventsTest.noCutPassesLostEventsBeforeAGapCoversThem`.
