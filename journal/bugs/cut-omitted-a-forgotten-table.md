# A cut could omit a table that only a last report names

**Found by** a developer, when `UnstartedTableTest` failed with other seeds than its own.

**Seen.** One cut lacked the table and its rows, and the next had them.

**Cause.** A round takes its lanes from the reports, and only then waits for the schemas topic. It was not told if that brought the last report of a lane which it did not know, or a further gap of one.

**Fix.** Such a report, at or below the round's position, has the round begun again. It has delivered nothing by then.

**Turned down.** Waiting for the schemas topic before each round could wait for as long as thousands of tables are being started, as each newer report calls for more.

**Cost.** None for a table whose retirement was in a report.

**Test.** `UnstartedTableTest.aCutListsATableWhoseLastReportIsFetchedAfterTheShardsReports` forces that order, and failed before. So does `EventsTest.aForgottenTableCanStillGetAGap`, which had failed with three of six other seeds. `-Dseed=N` now gives the client's scripted tests another order of fetches.
