# `ALTER TYPE … CASCADE` was missed through the child of a typed table

**Found by** an outside tester of the core.

**Seen.** A column had the row type of a table that inherits from a typed table. After `ADD ATTRIBUTE … CASCADE`, a delete removed a row that consumers never had, marked `exact`.
The fingerprint had the table copied again a second later.

**Cause.** PostgreSQL records no dependency of such a child on the type. The trigger added the children, but did not look for the users of their row types.

**Fix.** It does so now. One more round is enough, since each column that has such a row type has a dependency of its own.

**Cost.** None worth measuring.

**Test.** `NestedTypesIT.aChangeReachesAColumnThroughTheChildOfATypedTable`.
