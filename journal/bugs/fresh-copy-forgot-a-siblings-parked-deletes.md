# A fresh copy forgot the parked deletes of another lane

**Found by** an independent tester (a model).

**Seen.** One lane of a keyless `debezium` table was parked. While no node ran, more large rows came, all rows were deleted, and the operator ran `resnapshot --fresh`. Sinks kept the other lanes' rows, and `verify` passed.

**Cause.** The mark gives up the parked records of every lane. It said what had been delivered only for those that were parked when it was written. The others went by their own counts, which had no row left to delete.

**Fix.** It says so for every lane.

**Cost.** None.

**Test.** `BasesTest.aLaneMayHaveParkedItsDeletesSinceItsReport`.
