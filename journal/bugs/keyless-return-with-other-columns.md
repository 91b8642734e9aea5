# A kept partition with no key could not return with other columns

**Found by** an independent tester (a model).

**Seen.** A `debezium` partition was detached, a column was dropped or renamed, and it was attached again. It failed with "its earlier rows cannot be deleted downstream", though its topic had them all.

**Cause.** A delete with no key needs the whole old row, and the debt was read and written in the table's new columns.

**Fix.** The note of a keyless table's rows has their columns, and the deletes use those. The copy then follows in the new ones, as after any such DDL.

**Cost.** A checkpoint has the columns once for each run of a topic's notes that share them.

**Left.** It still stops if a new epoch came between, as the reports have no columns. It also does if it has lost a column and has excluded ones, as the deletes might repeat excluded values.
The first needs the shape of each last report, which `Catalog.endings` does not give. The second needs the table's gates in the lane. There was no time for either (`LeftoversTest.theRowsOfOneWithNoKeyAreNotedWithTheirColumns`, `KeylessReturnTest.evenIfAnotherHasAlwaysBeenExcluded`).

**Test.** `ReturnsTest.oneWithNoKeyDeletesThemInTheColumnsThatTheyHave`.
