# A lane's report could go back to an older gap

**Found by** the simulator, in three seeds of 40,000, once its oracle bounded where a gap may begin.

**Seen.** A table started again and announced its gap. The journal was then lost, and the next report named the gap before that one. No change lay outside a gap, as the next start covered both.

**Cause.** A start did not have the state saved, so the successor went on from a checkpoint with the older gap.

**Fix.** The commit that reports a gap saves the state.

**Cost.** One more checkpoint when tables start with a gap, or are retired.

**Test.** `OtherHistoryTest.aGapThatWasReportedOutlastsTheJournal`.
