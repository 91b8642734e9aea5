# A member of `pg_read_all_data` can forge marks

**Found by** a review of the manual. Reproduced: such a role read the secret, signed a mark, and the relay delivered it.

**Cause.** Any role may log a message, so only the secret tells Tidemark's from others. The triggers must sign with no node running, and a promoted standby must know the key, so it lies in a relation.

**Tried, and undone.** Signatures also depended on a pepper, a hash of the random bytes in `pg_control`, which only a superuser's function can read.
That [hid DDL](superuser-for-a-moment-hid-ddl.md) whenever the administrator's rights changed for a moment. It never helped on managed services.

**Fix.** Marks have a key that only the catalog holds; see [trust.md](../trust.md). The options below came before that.

**Considered.**
- No relation, catalog or large object is closed to that role, except by row-level security. That needs a table. An unlogged one loses the secret at a crash. A logged one is in others'
  publications `FOR ALL TABLES`, which halted subscribers in 0.3.0. Either makes that role's `pg_dump` fail.
- A row written in the same transaction would prove the right to write. But `pgoutput` sends rows only of tables that such publications take in as well.
  A proof in an unlogged table, for the relay to look up, is gone after a crash, when the relay must still judge its backlog.
- A key that only nodes hold would protect marks, but a forged announcement of DDL would still truncate a table.
- Revoking `pg_logical_emit_message` from `PUBLIC` needs a superuser too, and stops applications that use that function.
- A part of the secret as the position of a replication origin was tried on 17. A standby with no free place for it stopped with a `FATAL` at that record.

**Test.** `ForgeryIT.aRoleThatMayOnlyReadCannotForgeAMark`.
