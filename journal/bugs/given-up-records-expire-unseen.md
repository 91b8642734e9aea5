# Records that were delivered as they were given up can expire unseen

**Found by** the simulator, as seed 6698 at a3bcd866. **Open,** with no scripted test.

**Seen.** A `debezium` lane had reported no row, and its copy was parked. An operator ran `resnapshot --fresh`, and the parked records were delivered just before its mark.
The older half of them expired before the lane's next start. It deleted the keys of the others and went live, so a sink could keep a row that the source had deleted since.

**Cause,** by the trace and by reading. `LaneOutput.goByDelivered` takes a report with no rows for `Abandoned.UNREPORTED`, and `OwnedRows.finish` then accepts any oldest record.

**A fix** would store the delivered seq with the debt, and stop the table if its oldest record lies above the next one. Asking only whether anything has expired would stop ordinary tables.
It takes a start that is put off for the topic's whole retention.
