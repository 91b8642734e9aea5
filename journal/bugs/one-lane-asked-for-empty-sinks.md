# A lane deleted keyless rows from a sink that another had asked to have emptied

**Found by** the simulator, in seed 1341 of a draft that changed only the timing of the first assignment.

**Seen.** A count in a sink went below zero, at a delete of a `debezium` table with no key and two lanes.

**Cause.** One lane's topic had lost records, so it asked for `--emptied`, and the operator obeyed. The other lane's shard was behind, and the history was lost before it reached that mark.
[A keyless sink that is in doubt gets no delete](../what-a-debt-carries.md#the-rules), but `Debts` looked for the doubt only in a lane's own report. A sink is emptied for the whole table.

**Fix.** A keyless lane's debt is also in doubt if another lane of its placement asks for `--emptied`. If it counts rows, so it is where the other is in doubt itself, or has obeyed a request for a fresh copy beyond this lane's last report.
No report says whether that request had `--emptied`. Our first draft took any doubt or jump of another lane for one, and seeds 1016 and 3151 then asked needlessly.

**Test.** `DebtsTest.aKeylessLaneIsDoubtedFromWhenAnotherOfItsTableAsksForEmptySinksUntilItHasPassedTheMark`. The seed passes at its own commit with only this fix.

**How likely.** Less than we first thought. The coordinator stops a table's other lanes when one asks, and `status` withholds the request until they have stopped (`Ask.awaitsAStop`). Each lane then asks in its own report.
The simulated operator does not wait for that. A real one would have to go by the progress topic, or the lagging lane would have to be reported with no events, as that of a table that is gone is.

**What remains.** For such an operator, nothing shows the emptying once the other lane is live again, or if this lane is amid its deletes and the other no longer asks.
