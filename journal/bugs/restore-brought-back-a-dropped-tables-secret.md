# A restore brought back a dropped table, and its excluded column was emitted

**Found by** an independent tester (a model). We found the other cases by reading.

**Seen.** A table with an excluded column was dropped, or swapped for a copy without it, and its section was removed. After a restore and `new-epoch`, all its values were emitted with no `allow`.
So they were after a recovery to a point in time, and after a second new epoch. A new epoch also forgot a secret's new name that only a dropped partition had had.

**Cause.** Four places forgot what a gate had withheld: the clearing of a dropped table's gate, the choice among a name's gates in a new epoch, the adoption of a gate by a table with other columns, and the emptied gate that replaced a remembered one.

**Fix.** None of them forgets a withheld column now.

- A dropped table's record keeps those columns, with a position above the drop. No rule sees them until the source loses that position. A recovery then brings the gate back shut, and a new epoch finds it by name.
- Gates that merge, or are adopted, recall the others' withheld names as dropped columns.
- In a new epoch, a column of such a name that no gate knows is doubted. A section does not let it in, as that may have been written for a namesake.

**Turned down.** To keep the gate in force: a pipeline would then have exclusions for ever, and its new tables would wait.

**Cost.** One optional field, and a small record for each of the last 1,000 such tables and for the last that withheld each name.
After a new epoch, a restored table that had been dropped waits for `allow`, even under its section, and so does any other that no gate knows or that has a column of such a name and a new id.
Once every table has a gate, a pipeline with no list has no exclusions again.

**Our first fix had three faults,** which another tester found.

| found | mend |
|---|---|
| A namesake had tokens under the secret's name, and its gate let the restored secret in. | Such a name is doubted even if the adopted gate allows it. So is one that this relation denied under another table name. |
| A namesake was made and renamed in one transaction, which removed the record unread. | A first gate recalls the record of its last name. |
| After a new epoch the pipeline had exclusions for ever, so tables from a gap waited. | The records count only until every table has a gate, and again in the next epoch. |

**Test.** `EndedGatesTest`, `UndoneDropOfSecretsIT`, `NewTablesTest.aSecretsNewNameOutlastsItsLastPartitionAndANewEpoch`.
