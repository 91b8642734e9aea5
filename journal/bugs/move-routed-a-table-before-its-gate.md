# A move routed a table before it had a gate

**Found by** the simulator, in 3 of 706 runs of a draft that gave partition trees secret columns. It was not shown on real processes.

**Seen.** A table took the name of an earlier one that had other parents, and got no gate from its arrival. Its copy then read a secret that had been renamed, or that no section listed.

**Cause.** The name had to move to other lanes, and the move put the new relation on its record. A relation with a route and no gate passes for one that is older than the exclusions, so nothing waited for `allow`.

**Fix.** If the config excludes columns, a move adds no route. The table gets one with its start, which needs its gate.

**Cost.** None was seen. A pipeline whose gates deny columns that its config no longer lists still adds the route.

**Test.** `MovePlannerTest.aMoveGivesNoRouteToATableThatNeedsAGate`. The three runs passed with the same change, made one call further up.
