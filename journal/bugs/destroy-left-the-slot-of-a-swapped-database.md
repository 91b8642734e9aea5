# destroy left the slot of a database that was swapped

**Found by** an outside tester of the operator's tools.

**Seen.** The database was replaced by a copy under its name, before any node ran. `destroy --yes` exited 0, and the slot stayed in the old database, where it kept the server's log.

**Cause.** It looked only for a slot of the present database.

**Fix.** It cleans the rest, and then exits 1 and names the database that has the slot. It does not drop that slot, which may be another pipeline's.

**Cost.** It also exits 1 if the slot of that name really is another pipeline's.

**Test.** `DestroyIT.destroyDoesNotSucceedWhileTheSlotRemainsInADatabaseThatWasRenamedAside`.
