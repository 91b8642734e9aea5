# A member of `pg_read_all_data` could forge marks (open without a superuser)

**Found by** a review of the manual. Reproduced: such a role read the secret, signed a mark, and the relay delivered it.

**Cause.** Any role may log a message, so only the secret tells Tidemark's from others. The triggers must sign with no node running, and a promoted standby must know the key, so it lay in a relation.

**Fix.** Signatures also depend on a pepper, which is a hash of the random bytes in `pg_control`. Only a function of the superuser's reads them. Their place is undocumented, so it was compared with
`pg_controldata` on 14, 15, 17 and 18, and they are used only if the file's version and test number are as expected. The guard covers the pepper, so if it ever changes, the log is passed over and no signed DDL is ignored.
Signatures with no pepper count only for transactions from before this release's first relay.

**Cost.** Each message and each look at the guard reads 288 bytes of a file. If the administrator stops being a superuser, or becomes one, every table gets a gap and a repair.

**Still open** where the administrator is no superuser, as on managed services, and on versions after 18. `check` names each such role there. These were considered:
- No relation, catalog or large object is closed to that role, except by row-level security. That needs a table. An unlogged one loses the secret at a crash. A logged one is in others'
  publications `FOR ALL TABLES`, which halted subscribers in 0.3.0. Either makes that role's `pg_dump` fail.
- A row written in the same transaction would prove the right to write. But `pgoutput` sends rows only of tables that such publications take in as well.
  A proof in an unlogged table, for the relay to look up, is gone after a crash, when the relay must still judge its backlog.
- A key that only nodes hold would protect marks, but a forged announcement of DDL would still truncate a table.
- Revoking `pg_logical_emit_message` from `PUBLIC` needs a superuser too, and stops applications that use that function.
- A part of the secret as the position of a replication origin was tried on 17. A standby with no free place for it stopped with a `FATAL` at that record.

**Test.** `SourceHazardsIT.aRoleThatMayOnlyReadCannotForgeAMark`, `norAfterTheRelayHasStartedAgain` and `aLogThatWasSignedWithAnotherPepperIsPassedOver`. `norWhereTheAdministratorIsNoSuperuser` is expected to fail.
