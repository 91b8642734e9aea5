# Another's failing event trigger kept a table in the publication

**Found by** an earlier round's tests, as a known issue.

**Seen.** An excluded table stayed published, and DDL that would end a table's capture was refused.

**Cause.** A `SECURITY DEFINER` trigger fires for Tidemark's `ALTER PUBLICATION`, and failed it.

**Fix.** A removal that fails is run again under the other `session_replication_role`. Any other command is only if the trigger has no search path and misses an object, as it may otherwise be meant to forbid that command.

**Cost.** That trigger does not see the command. While there is such a trigger, a migration of thousands of tables is slower, as each command of Tidemark's takes a subtransaction.

**Still open.** The trigger is `ENABLE ALWAYS`, or the administrator may not change that setting.

**Test.** `KeptRequestsIT.anExcludedTableLeavesThePublicationAllTheSame` and `AuditTriggersIT.aTableLeavesThePublicationIfAFailingTriggerCanBeKeptFromFiring`, with `aNewTableJoinsThePublicationIfAFailingTriggerCanBeKeptFromFiring`. `aNewTableJoinsThePublicationThoughAFailingTriggerAlwaysFires` is marked.
