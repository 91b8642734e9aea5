# FraudConsumer passed an update that changed partition

**Found by** an outside tester of clients and connectors.

**Seen.** An update moved `amount` from -900 to 900, and its row to another partition. Both halves got `pass`.

**Cause.** PostgreSQL logs such an update as a delete and an insert. The limit was halved for those only in a table with several lanes.

**Fix.** It is halved for every delete and insert.

**Turned down.** Halving it only in partitions. A table can be attached at any time, and its records do not say so.

**Cost.** Plain inserts and deletes from 500 up to 1,000 are held too.

**Test.** `VerdictTest.whatMayBeHalfOfALargeUpdateIsHeld`. Its case of 900 in one lane had expected `pass`.
