# `destroy` left `_beats` after a quota

**Found by** an outside tester of [the fix for throttled nodes](throttled-node-passes-for-stopped.md), which brought it in. No release has it.

**Seen.** After a quota had held a node back, `destroy --yes` removed every topic but `_beats`, and did not say so.

**Cause.** The record that tells of a quota has no value and no `pos` header, so it passed for another program's.

**Fix.** A record with no value and the header `throttled` counts as Tidemark's. Any other with neither a value nor `pos` is still foreign.

**Cost.** None.

**Test.** The end of `ClusterWatchIT.aNodeThatItsFirstThrottledBeatSilencesStillRuns`.
