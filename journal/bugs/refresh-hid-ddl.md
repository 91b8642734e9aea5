# A job that refreshed every materialized view hid DDL, and held writers up

**Found by** an outside check of field reports, as two bugs.

**Seen.** With a `lock_timeout`, a rewrite committed with two warnings and no announcement, and a wrong `exact` delete followed. Without one, a `DROP` of a partition waited
for the job, and inserts waited 14 s behind it.

**Cause.** The secret that signs announcements lies in a materialized view, which the job keeps locked. The trigger waited with no limit, and let the command through if it could say nothing.

**Fix.** No trigger waits over half a second for a lock. A command that can be neither followed nor announced as unknown is refused. A deadlock or a lack of memory in the trigger
now also refuses the command, where it used to have every table copied again. Commands on tables that are not captured do not need the secret.

**Cost.** DDL on captured tables fails during such a job; see [triggers-can-refuse-ddl.md](triggers-can-refuse-ddl.md).

**Test.** `OverlappingDdlIT`: `aCommandThatCannotBeLoggedIsRefusedAndWaitsForNoRefresh`, `aRefreshHoldsUpNoCommandOnATableThatIsNotCaptured`.
