# A disabled trigger gave no gap

**Found by** an independent tester (a model).

**Seen.** While only the trigger for new tables was disabled, a table was made, filled and dropped. It had neither events nor a gap.

**Cause.** `guard()` counted three of the eight triggers.

**Fix.** One list, `event_triggers()`, serves the script and the guard. The script asks the old guard before it replaces it, so an upgrade costs no gap, unless it finds a trigger disabled.

**Cost.** Touching any of the triggers costs a gap and a repair, as the manual always said.

**Test.** `TamperingIT.passesOverALogThatWasWrittenUnguarded`, and `InstallationUpgradeIT` with the objects of 0.6.0.
