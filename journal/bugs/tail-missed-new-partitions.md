# `tail --follow` missed a table's new partitions

**Found by** an independent tester (a model).

**Seen.** After `partitions` went from 1 to 4, it printed 25 of 100 inserts, and no warning.

**Cause.** It read the placements once.

**Fix.** It reads them at each turn, after the partitions' ends, and takes in a new one as soon as Kafka has its partitions.

**Cost.** A look at the catalog ten times a second. It now ends with an error if the catalog is lost.

**Test.** `TableTailIT.tailFollowsATableToItsNextPlacement`. It needs the new parameter, so it was not run without the fix; the tester's script was.
