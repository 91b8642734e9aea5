# A table that took a first table's name lost events, with no gap

**Found by** an outside tester who checked a record of writers and consumers.

**Seen.** A table from the pipeline's first start was dropped, left the reports, and was made again. Six of its six changes had no event, and it went `live` with no gap.

**Cause.** The coordinator kept the first tables' names for as long as it ran, and a forgotten table has no lane that would show an earlier start.

**Fix.** A name leaves that set once a lane of it has moved.

**Cost.** None.

**Test.** `StartMarkGuardTest.theNamesakeOfAFirstTableIsLate`.
