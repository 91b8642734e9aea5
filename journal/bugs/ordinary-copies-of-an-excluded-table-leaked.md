# Ordinary copies of an excluded table went to Kafka

**Found by** an independent tester (a model), on real processes.

| the copy | cause |
|---|---|
| `CREATE TABLE … AS WITH gone AS (DELETE … RETURNING *)` | The list of lock modes lacked that of a write. |
| One whose command had a comment, or an apostrophe in a quoted name | A regular expression split the text wrongly, and a statement that named no original counted as harmless. |
| One of a table whose `SELECT` had been revoked | That table stays published, and published was taken for captured. |
| One whose original was renamed or dropped, once `exclude` had followed | A note counted only while the original's name was excluded. |

A rename of the copy itself, a temporary table and a materialized view were three more ways out.

**Fix.** [Locks and counts of reads](../copies-by-locks-and-counts.md) decide, and doubt holds a table back. A note lasts until `include` names its table. An error while a copy is looked for fails the command, where it gave a warning.

**Cost.** That entry has the figures. A rename no longer lets a copy through. `WorkingCopiesIT.aCopyThatHasOutlivedItsOriginalIsCapturedUnderAnotherName` asserted that it did, and gave way to `aCopyIsCapturedUnderANameThatIncludeHas` and two cases of `aCopyUnderAnUnrelatedNameStaysOut`.

**Test.** `WorkingCopiesIT`: `aCopyUnderAnUnrelatedNameStaysOut`, `aCopyByWayOfATemporaryTableStaysOut`, `aCopyOfAPublishedTableThatTheRoleMayNoLongerReadStaysOut`, `aCopyStaysOutWhenThePatternsNoLongerHaveItsOriginal`, `aCopyThatOnlyParallelWorkersHaveReadStaysOut`.
