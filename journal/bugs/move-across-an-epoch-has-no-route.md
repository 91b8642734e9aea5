# A table that moved across a new epoch had no route

**Found by** the simulator, once it checked the events of partition trees after a lost history.

**Seen.** A new epoch cut a move short. The table's new lanes then missed its rename, and gave a later change a second event under the old name.

**Cause.** A new epoch forgets relations, and only a start put one back on record. A moving table's lanes begin with another mark, so only the running relay knew their route. By reading, its successor could also lose their events.

**Fix.** `DecisionWriter` records the relation before that mark too.

**Cost.** One write to the catalog.

**Test.** `TableReconcilerTest.aMoveThatANewEpochHasCutShortGetsItsRouteWithItsLanes`.
