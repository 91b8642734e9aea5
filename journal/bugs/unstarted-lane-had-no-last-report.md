# A new epoch forgot the early records of a lane that had not started

**Found by** an independent tester (a model).

**Seen.** A partition was attached, written to, and renamed before its copy began. After a later `new-epoch`, a new consumer of events lacked 56 events that `early` held.
Another tester saw pending lanes report `early_seq` 0 after two runs of `new-epoch`. By reading that has the same cause; it was not repeated.

**Cause.** `new-epoch` wrote a last report only for a lane with a format. Any other left the reports with no trace, and the client reads only lanes that a report names.

**Fix.** A lane whose early seq is above its base gets a last report too, with no columns.

**Cost.** One record in `schemas` for each such lane. Lanes that an earlier release has forgotten stay so, and the epoch's gap covers their events.

**Test.** `EndingsTest.aDroppedTablesNewLaneGetsALastReportOnceItHasEarlyRecords`.
