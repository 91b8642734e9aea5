# A migration that turned read-only failed at its commit

**Found by** an independent tester (a model), as a lead.

**Seen.** After a schema's rename or a new enum label, and `SET TRANSACTION READ ONLY`, the commit failed with "cannot execute INSERT in a read-only transaction".

**Cause.** Those commands are announced at the commit, and an announcement writes a receipt.

**Fix.** The command logs the hash of a random pass, with a receipt. The pass lies only in the deleted row that the deferred trigger gets. A read-only commit logs it in place of the signature, and needs no receipt.

**Turned down.** To skip the announcement would leave a type's old name in `schemas`, and let revoked columns out.

**Cost.** One more message and receipt for each such command.

**Still open.** Above `READ COMMITTED`, only a write gets the triggers the present catalog. An old one could announce columns that are gone, so that commit still fails. So does one that must unpublish a table.

**Test.** `UnsignedDdlIT.aMigrationMayTurnReadOnly`. `atAnyLevel` is marked.
