# A partition that returned under another name while it asked doubled its rows

**Found by** an independent tester (a model).

**Seen.** A kept `debezium` partition asked after its detach, was renamed and attached again, and got `--keep-rows`. A sink had 35 rows for 15, and `verify` passed. It was never released.

**Cause.** Since a leaf that asks no longer holds up its siblings, its own new name started too. A start takes over the rows of retired lanes only.

**Fix.** Its new name [waits for it](renamed-leaf-overtook-its-own-deletes.md).

**Cost.** That partition is `pending` until the answer, as it was in 0.6.0.

**Test.** `FamilyBarrierTest.itWaitsForADetachedLeafUnlessThatAsksWhetherItsRowsStay`
