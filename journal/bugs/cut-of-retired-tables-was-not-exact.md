# A cut whose tables were all retired was not exact

**Found by** an independent tester (a model).

**Seen.** Once its last table was dropped, a consumer never got another cut with `isExact()`, though the manual says that every table may be exact or `RETIRED`.

**Cause.** `Cut.isExact` asked for one exact table, where it meant to ask for one table.

**Fix.** It asks for one table. There is no cost.

**Test.** `ExactCutTest.aCutIsExactOnceItsOnlyTableIsRetired`.
