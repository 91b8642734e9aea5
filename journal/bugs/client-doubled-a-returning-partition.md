# The client doubled a partition's rows while it was attached again

**Found by** an independent tester (a model).

**Seen.** A kept `json` partition was detached, was live on its own, and was attached again. For as long as its new copy lasted, a running consumer held 150 rows for 50, at no exact cut.

**Cause.** The client went back to the first placement's kept rows. It emptied the lanes before those and the latest ones, but not the placement in between, whose rows it held.

**Fix.** It empties that one too, before it delivers the kept rows. There is no cost.

**Test.** `KeptPartitionTest.andThenTakeThePlaceOfItsRowsWhileItIsCopiedAgain`.
