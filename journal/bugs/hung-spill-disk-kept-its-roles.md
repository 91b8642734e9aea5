# A node kept the relay while its spill disk hung

**Found by** an independent tester (a model).

**Seen.** The relay's spill disk was frozen, and a transaction of 5 MB came. All output waited for as long as the disk hung, and `/healthz` said 200.

**Cause.** Only an exception counted as a failure of the disk.

**Fix.** Every call of a `SpillFile` is on a list while it lasts. `DiskHealth` counts one that has stayed there for 5 s as a failure, whichever role made it.
A rule on a role's progress would also move a huge transaction from node to node. A trial spill every second would miss a disk that takes writes into the cache and hangs on reads.

**Cost.** An insertion into a set, and a removal, for each system call. A disk that stalls for 5 s once costs its node its roles for a minute, unless no other is better off.

**Test.** `DiskHealthTest.aCallThatHangsKeepsWorkAwayUntilItHasEndedAndATrialWorks`, and `SpillFileTest.aCallIsListedForAsLongAsItLasts`.
