# DDL changed what `lastval()` gave the application

**Found by** a developer (a model), reading the triggers.

**Seen.** After an insert and then `CREATE TABLE` or `ALTER TABLE`, `lastval()` did not give the row's id. A row trigger that makes partitions would bring that into plain inserts.

**Cause.** Each receipt took its page of the ledger by `nextval()`, in the application's session.

**Fix.** It reads and sets the sequence under an advisory lock, which it holds for one expression.

**Cost.** A user who keeps that lock slows each message by 50 ms, and brings the old behaviour back.

**Test.** `SourceHazardsIT.ddlLeavesTheSessionsLastValueAlone`.
