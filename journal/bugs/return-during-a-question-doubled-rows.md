# A partition that returned under another name while it asked doubled its rows

**Found by** an independent tester (a model).

**Seen.** A kept `debezium` partition asked after its detach, was renamed and attached again, and got `--keep-rows`. A sink had 35 rows for 15, and `verify` passed. It was never released.

**Cause.** Since a leaf that asks no longer holds up its siblings, its own new name started too. A start takes over the rows of retired lanes only.

**Fix.** It still holds its family up if its table is back in that topic.

**Cost.** In that case new partitions wait for the answer, as they did in 0.6.0.

**Test.** `FamilyBarrierTest.itWaitsForADetachedLeafUnlessThatAsksWhetherItsRowsStay`
