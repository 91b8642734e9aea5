# A kept table retired with a `seq` below its topic's

**Found by** the simulator (seeds 10695, 48587 and 64867 of 4012d3a0), once a review had rejected their excuse.

**Seen.** A `json` table's records ran ahead of the last report of a lost history. It was started again, and dropped before its copy was stored. Its last report had a `format`, and so vouched for the old `seq`.

**Cause.** Retiring forgave the debt. But only the debt told the reporter that the lane had yet to jump.

**Fix.** In a format with truncates the debt stands, and the rows are merely marked as dropped. The report has no `format`, as for a table that goes just before its start.
We turned down jumping at the retirement: the digest would no longer count the kept rows.

A forgiven debt of a plain kept table whose name moves on now also has the `error` that says its rows may be out of date. A sweep of this change found that one.

**Cost.** A namesake that comes before the lane is forgotten is stored whole before its `truncate`.

**Tests.** `KeptDebtTest.itThenVouchesForNoSeqOfTheLostHistory` and `aPlainTableWhoseNameMovesOnSaysThatItsRowsAreInDoubt`.
