# A lane deleted keyless rows from a sink that another had asked to have emptied

**Found by** the simulator, in seed 1341 of a draft that changed only the timing of the first assignment.

**Seen.** A count in a sink went below zero, at a delete of a `debezium` table with no key and two lanes.

**Cause.** One lane's topic had lost records, so it asked for `--emptied`, and the operator obeyed. The other lane's shard was behind, and the history was lost before it reached that mark.
[A keyless sink that is in doubt gets no delete](../what-a-debt-carries.md#the-rules), but `Debts` looked for the doubt only in a lane's own report. A sink is emptied for the whole table.

**Fix.** A keyless lane's debt is also in doubt if another lane of its placement asks for `--emptied`. If it counts rows, so it is where the other is in doubt itself, or has obeyed a request for a fresh copy beyond this lane's last report.
No report says whether that request had `--emptied`. Our first draft took any doubt or jump of another lane for one, and seeds 1016 and 3151 then asked needlessly.

**Test.** `DebtsTest.aKeylessLaneIsDoubtedFromWhenAnotherOfItsTableAsksForEmptySinksUntilItHasPassedTheMark`. The seed passes at its own commit with only this fix.

**What remains.** Nothing shows the emptying once the other lane is live again, or if this lane is amid its deletes and the other no longer asks.
With no loss at all, the other lanes go on with their deletes while one asks. The simulated sink is emptied exactly at the mark, so it cannot see those meet an empty table. The manual now says to wait for them.
