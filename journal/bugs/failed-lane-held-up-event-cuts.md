# A table with a failed and a pending lane held up every cut of an events consumer

**Found by** an independent tester (a model), by reading. It was shown on scripted reports, not on real processes.

**Seen.** No cut came, for any table.

**Cause.** The client waited to hear whether the pending lane had a gap. The coordinator neither starts nor retires a table while one of its lanes awaits an operator.

**Fix.** The failed lane already gives that table a gap up to the cut, so the client does not wait for the other.

**Cost.** None.

**Test.** `EventsTest.aFailedLaneGivesTheGapForOneThatStaysPending`.
