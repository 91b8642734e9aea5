# DDL went unannounced while the administrator was a superuser for a moment

**Found by** an outside tester of the fix in [readers-can-forge-marks.md](readers-can-forge-marks.md), which caused it. No release had it.

**Seen.** The role that owns Tidemark's functions was made a superuser for a migration, or lost that right for a while. The migration's DDL was ignored, and wrong rows were `exact`.

**Cause.** Signatures had a pepper only while that role was a superuser. The relay took a message with the other signature for a forgery.
The guard covered the pepper, but it was back at its old value before anyone looked.

**Fix.** The pepper is gone. A signature depends on the secret alone, as in 0.4.0, so on no right, and on nothing that a dump, `pg_upgrade` or a failover treats otherwise.

**Turned down,** by reasoning alone.
- A pepper only if the bootstrap superuser owns the function. A passing change of owner hides DDL in the same way.
- Going by the publication's owner, which the guard does cover. An old snapshot sees another owner, and a function whose owner differs from it can no longer sign.
- Deciding once, with the secret. Databases that 0.4.0 set up would get none, and an administrator who loses the right would have all DDL refused.

**Cost.** A member of `pg_read_all_data` can forge marks under any administrator again.

**Test.** `TamperingIT.aPassingChangeOfTheAdministratorsRightsHidesNoDdl`.
