# A record came twice if its tail was deleted during a takeover

**Found by** the simulator, at 1 seed in 100,000, with `transactions = "auto"`.

**Seen.** An event of `early` was stored a second time, with the same `seq`.

**Cause.** The successor's marker was lost, so the earlier owner wrote on after the tail's first read. That was deleted before the second read.
The successor took the last record of the first read for the table's last, and sent the later ones again.

**Fix.** A scan that meets a deletion forgets what it has read. The table then gets a `truncate` and a fresh copy, as for any deleted tail.

**Cost.** That copy.

**Test.** `CompactedTailTest.aRecordThatWasReadBeforeADeletionIsNotTakenForTheLast`.
