# One stray record in `schemas` or `progress` stopped consumers, nodes and commands

**Found by** an outside tester of clients and connectors.

**Seen.** After `echo hello | kcat -P -t lab.schemas`, every Java consumer ended for good. A test then showed that such records also stop `status`, and a merger that reads the topics back.

**Cause.** The readers of both topics parsed every record.

**Fix.** They pass over a record without the header `pos`, which every release has written on all records of these topics. One with the header that cannot be parsed is an error as before.
`destroy` went past it in silence, and now warns. The client's count of `schemas` leaves strays out, so that they cannot make up for a missing record.

**Turned down.** Passing over whatever does not parse, which would hide damage, and take a stranger's JSON for a report.

**Cost.** A copy of these topics must keep the headers, as one of a table's topic must. A stranger's record with a header `pos` still counts as damage.

**Test.** `SeemingLossTest.anotherProgramsRecordAmongTheSchemasOrReportsStopsNoConsumer` with the test after it, and `StrayRecordsIT`.
