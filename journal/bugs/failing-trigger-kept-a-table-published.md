# Another's failing event trigger kept a table in the publication

**Found by** an earlier round's tests, as a known issue.

**Seen.** An excluded table stayed published, and DDL that would end a table's capture was refused.

**Cause.** A `SECURITY DEFINER` trigger fires for Tidemark's `ALTER PUBLICATION`, and failed it.

**Fix.** A removal that fails is run again under the other `session_replication_role`. An addition is not, as the trigger may be meant to forbid it.

**Cost.** That trigger does not see the removal.

**Still open.** The trigger is `ENABLE ALWAYS`, or the administrator may not change that setting.

**Test.** `KeptRequestsIT.anExcludedTableLeavesThePublicationAllTheSame` and `AuditTriggersIT.itLeavesIfThatTriggerCanBeKeptFromFiring`.
