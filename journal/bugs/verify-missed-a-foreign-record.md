# `verify` passed a shared topic with a foreign record

**Found by** an outside tester of the operator's tools.

**Cause.** A record with no `table` header belonged to none of a shared partition's tables, and was passed over.

**Fix.** It is a flaw of every table in that partition. `resnapshot --fresh` clears it.

**Cost.** None.

**Test.** `IncompleteOutputIT.verifyNamesAForeignRecordInASharedTopic`.
