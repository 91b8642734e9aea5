# A failing audit trigger left a table whose updates were refused

**Found by** an outside tester of the fixes for others' event triggers.

**Seen.** An audit trigger named its table without a schema. After `REPLICA IDENTITY DEFAULT` on a keyless table, which went through with a warning, PostgreSQL refused that table's updates.

**Cause.** Tidemark's trigger takes such a table out of the publication. That fired the audit trigger under Tidemark's search path, where it failed.
The handler for unforeseen errors announced that every table was in doubt, and let the command commit. Any other error in the trigger did the same.
An error with the code `undefined_object` was even taken to mean that the table had left already.

**Fix.** That handler now takes out every table that is unfit to be published. If it cannot, the command fails with the cause. `undefined_object` is passed over only if the table has left.
A node that cannot take an excluded table out goes on with the others, and leaves a warning in the server's log.

**Turned down.** Running that DDL under the application's search path, which would lend it the administrator's rights. Keeping others' triggers from firing, which needs a superuser and defeats the audit.

**Cost.** Under such a trigger, DDL that ends a table's capture is refused even if the table has a key. No node could take it out later, and it might lose the key.

**Test.** `AuditTriggersIT`.
