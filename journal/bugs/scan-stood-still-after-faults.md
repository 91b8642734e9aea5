# A scan stood still after faults (open)

**Found by** a recorded run with default settings, three nodes and three brokers, on a machine with a load of about 80. Its seed was 81003, and 81001 and 81002 held.

**Seen.** The source restarted, a node was paused and a broker was killed, all during one copy. That table, which had three lanes, stayed at "scanned 75%" for over three minutes, until the run ended.
`status` said "reads keep failing: the scan's snapshot has been closed", and the output's lag was under a second. The five other tables were live. No wrong record was seen.

**Cause.** Not traced, and the run was not repeated on 0.7.0, so it may be new.
One guess, by reading `ScanPlan`: it starts over only when no task claims to hold the snapshot. A task that has stalled gets no more pieces and is kept as a holder, so it never learns that its session is gone, while each new task fails to join.
A failed join could end the holders that it named.
