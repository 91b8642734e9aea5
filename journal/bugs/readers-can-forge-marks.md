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

**Tried by hand on PostgreSQL 17.** Two places are in no relation, reach standbys and outlast a crash. The reader was refused both.
- A part of the secret as the position of a replication origin. A standby with no free place for it, as with `max_replication_slots = 0`, stopped with a `FATAL` at that record. Tidemark cannot check standbys that it does not know of.
- The random bytes in `pg_control`. Their offset is undocumented and differs between versions, and a wrong one would give a secret that changes, so that signed DDL is ignored.
  Reading them needs a superuser's set-up, so managed services would stay open. It was not built, and is what is left to try.

**Changed.** `check` names each such role.

**Test.** `SourceHazardsIT.aRoleThatMayOnlyReadCannotForgeAMark`, expected to fail.
