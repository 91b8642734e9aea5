# One loss of staging can cost two truncates (open)

**Found by** the simulator, once it asked for the cause of each jump in `seq`. Its oracle now allows this one.

**Seen.** Staging was lost during a copy. The table got its `truncate`, and then another during the new copy. The rows end right.

**Cause.** Offsets begin anew in the new topic. A late mark of a lost chunk names an old offset, and the merger trims up to there, which deletes new chunks before they are merged.

**Tried.** Nothing.

**Test.** `OpenBugsOfLossesTest.lostStagingCostsOneTruncateAtMost`.
