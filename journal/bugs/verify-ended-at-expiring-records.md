# `verify` ended with an error when records expired as it read

**Found by** an outside tester of clients and connectors, twice in a run with a retention of 40 s.

**Cause.** A read of a partition failed if its next offset had been deleted.

**Fix.** `verify` and `tail` go on at the oldest record. `verify` sees the hole in `seq`, and so goes by the digest or names the hole. The nodes' own reads still fail there, as not all of them would notice a hole.

**Cost.** None.

**Test.** `OutputIT.aCommandReadsOnWhenOldRecordsExpireUnderIt`.
