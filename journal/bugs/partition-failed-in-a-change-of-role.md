# A partition that was made during a change of role failed

**Found by** an outside tester of the fix in [new-role-stopped-a-rolling-restart.md](new-role-stopped-a-rolling-restart.md), which had brought it.

**Seen.** A partition was made between two restarts. It failed at the last one, and had a gap once the script was run again.

**Cause.** The trigger granted it to one role, that of the last relay to start, while nodes logged in as two.

**Fix.** It also grants it to the other role to which the set-up script has left its rights, as far as that may read the precedent.

**Turned down.** Keeping the new role's name from being overwritten. The former role's nodes could then not read the partition.

**Cost.** The former role gets new partitions until the script is run again.

**Test.** `PartitionGrantsIT.bothRolesGetAPartitionUntilAChangeOfRoleIsOver`, and the one after it.
