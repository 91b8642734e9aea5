# After a restore, a late write and an expired log, changes could lie in no gap

**Found by** the simulator, in one seed of 40,000.

**Seen.** The source was restored to a point above the journal's head, so it passed the comparison. Late batches of the former run then took the journal past that point, and the log expired.
The gap began at their end. Below it, undone events stood, and the restored source's changes had none.

**Cause.** The binding said that the run had been compared, but not how far. The next relay so vouched for a head that nobody had compared. A merger that had passed over the new run's
batches would also have trusted a head of that run.

**Fix.** The binding keeps the furthest head that was compared, and a gap begins no later than that if a head above it cannot be. A merger that is still on the former run goes by that position too.

**Cost.** None.

**Tests.** `RestoreDetectorTest.whatLandsAfterTheComparisonIsNotVouchedForOnceTheLogHasExpired` and `whatLandsAfterTheComparisonIsNotVouchedForIfTheHeadIsOfTheNewRun`.
