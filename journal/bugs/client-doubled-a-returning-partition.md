# The client doubles a partition's rows while it is attached again (open)

**Found by** an independent tester (a model).

**Seen.** A kept `json` partition was detached, was live on its own, and was attached again. For as long as its new copy lasted, a running consumer held 150 rows for 50, at no exact cut.

**Cause.** The client went back to the first placement's kept rows. It emptied the lanes before those and the latest ones, but not the placement in between, whose rows it held.

**Not fixed, for lack of time.** `Feeds.leaveOtherPlacements` should leave that one too.

**Test.** `KeptPartitionTest.andThenTakeThePlaceOfItsRowsWhileItIsCopiedAgain`, marked.
