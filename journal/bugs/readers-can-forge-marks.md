# A member of `pg_read_all_data` can forge marks (open)

**Found by** a review of the manual. Reproduced: such a role read the secret, signed a mark, and the relay delivered it.

**Cause.** Any role may log a message, so only the secret tells Tidemark's from others. The triggers must sign with no node running, so it has to be in the database.

**Considered, and none built.**
- No relation, catalog or large object is closed to that role, except by row-level security. That needs a table. An unlogged one loses the secret at a crash. A logged one is in others'
  publications `FOR ALL TABLES`, which halted subscribers in 0.3.0. Either makes that role's `pg_dump` fail.
- A row written to a published table would prove the right to write, and has the same trouble with publications.
- A key that only nodes hold would protect marks, but a forged announcement of DDL would still truncate a table.
- Revoking `pg_logical_emit_message` from `PUBLIC` closes it, but stops applications that use that function, and needs a superuser. Version 17 also changed the function's arguments, so
  we expect `pg_upgrade` to fail on the old grant. That is for the administrator to choose.

**Changed.** `check` names each such role.

**Test.** `SourceHazardsIT.aRoleThatMayOnlyReadCannotForgeAMark`, expected to fail.
