# A kept table that was made again in a halt lost its old rows

**Found by** reading, and again by the simulator (family seed 18769 of 2a0d820c).

**Seen.** A kept `debezium` table was dropped and made again while the pipeline was halted. `new-epoch` listed it, but the operator could only have its rows deleted.
In the seed a second loss hid even that, and the rows went in spite of `--keep-rows`, as they had become the namesake's.

**Cause.** A debt goes to whichever table starts under its name.

**Fix.** If the source lacks the relation of a placement's rows, all its lanes ask before they start. For a debt that is still unpaid, that relation comes from its last report before the earlier loss.
A lane also asks if the log shows a table made under its name between `new-epoch` and its start.

We did not ask after every change of id. A dump changes them all, and one `--all --delete-rows` for hundreds of tables would also answer for those that were really dropped.

**Cost.** Such a table waits for the answer.

**Left.** If the source has restarted and no table has kept its id, it is still only listed. So it is if `new-epoch` was cut short, and for one whose topic may hold a still earlier table's rows.
The first looks like a dump. The second has three possible histories and only two answers. There was no time for either (`DebtsTest.alsoIfTheSourceHasRestartedAndNoTableHasKeptItsId`, `orIfItsTopicHasTheRowsOfAStillEarlierTable`).

**It asked twice** after a restore, as an independent tester (a model) found. `new-epoch` also notes the debt's rows as perhaps those of the name's present table. `--keep-rows` forgave the debt, and the next start asked about that note.
The answer now drops the note too, unless the table has left those lanes and may yet come back (`KeptNamesakeTest.oneThatWasMadeInTheHaltAsksOnlyOnce`).

**Tests.** `DebtsTest.oneThatWasMadeAgainInTheHaltAsks` and `KeptNamesakeTest.oneThatComesBetweenANewEpochAndTheStartAsks`.
