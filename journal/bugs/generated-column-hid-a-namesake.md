# A generated column took a plain column of its name out of other tables

**Found by** an outside tester of the fix in [copy-emitted-a-renamed-secret.md](copy-emitted-a-renamed-secret.md), which caused it. No release had it.

**Seen.** Two tables excluded `email`. One had a `domain` that was generated from it, and the other a plain `domain`. The second went `live` and `exact` without that column.

**Cause.** Any withheld column whose name differed from the listed one passed for a renamed one, and its name was excluded wherever the listed one was.

**Fix.** The record says which columns are withheld because they are generated, and those lend their name to no other table.

**Cost.** A backup that holds such a column's values as a plain column is not held back for it.

**Test.** `ExclusionReviewTest.aGeneratedColumnsNameExcludesNothingInOtherTables`.
