# Any role could stop the capture of another's empty table

**Found by** an independent tester (a model), on real processes.

**Seen.** A role made a trigger between two tables in its own schema. A live, empty namesake of the second, on which it had no right, left the publication as a working copy.

**Cause.** The event trigger looked the trigger's names up in every schema, and acted as the administrator.

**Fix.** A table is tied only if the trigger's maker may insert into it. Among namesakes, those in the trigger's own schema, or in one that it names, come before all others. That also protects other tenants' tables from a migration that a superuser runs.

**Turned down.** The rights of the function's owner: anyone can make a trigger of a built-in function, and give it a table's name as an argument.

**Test.** `WorkingCopiesIT.aTriggerInAnothersSchemaLeavesAnEmptyTableCaptured`.
