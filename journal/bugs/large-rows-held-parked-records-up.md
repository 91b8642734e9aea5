# Large rows kept a parked backlog from draining

**Found by** a review of the journal.

**Seen.** Rows of 4 MiB came faster than they were merged. Forty seconds after their topic had been mended, 1.3 GB were parked.

**Cause.** A sender needs the `LargeRowLock` to drain a large record, and drains as a transaction begins. By then its merger held the lock for the next row, and waited for the sender. So the drain was put off each time, and its allowance was forgotten.

**Fix.** After a drain has been put off, the merger waits at its next commit, without the lock, until the sender has drained. The allowance is kept meanwhile.

**Cost.** The shard merges nothing during such a drain.

**Tests.** `ParkingIT.aLargeRecordArrivesThoughItsMergerIsAlwaysAtWorkOnALargeRow` holds the lock through each commit, and fails without the turn.
`LargeRowsIT.parkedRecordsAreDeliveredThoughLargeRowsKeepComing` passes without the fix too, as did two variants, and why is not known. The run above, with the launcher's own options, failed before the fix and drained within seconds after it.
