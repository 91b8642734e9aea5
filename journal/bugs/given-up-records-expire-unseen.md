# Records that were delivered as they were given up expired unseen

**Found by** the simulator, as seed 6698 at a3bcd866.

**Seen.** A `debezium` lane had reported no row, and its copy was parked. An operator ran `resnapshot --fresh`, and the parked records were delivered just before its mark.
The older half of them expired before the lane's next start. It deleted the keys of the others and went live, so a sink could keep a row that the source had deleted since.

**Cause,** by the trace and by reading. `LaneOutput.goByDelivered` takes a report with no rows for `Abandoned.UNREPORTED`, and `OwnedRows.finish` then accepts any oldest record.

**Fix.** If a keyed lane has emitted anything since such a report, its deletes need every record, so any expiry stops the table for `--emptied`.
That can be needless, but only after an operator has given up parked records. Storing the delivered seq with the debt would be exact.
The bug takes a start that is put off for the topic's whole retention. We have not looked at keyless tables.

**Test.** `GivenUpDeletesTest`.
