# A later publication broke the updates of a table with a new owner

**Found by** an outside tester of the operator's tools.

**Seen.** The administrator was no superuser, and no member of a captured table's new owner. A publication with a column list went through, and every update of the table failed from then on, while it showed `live`.

**Cause.** The trigger that takes `REPLICA IDENTITY FULL` back passed over a table that it may not alter.

**Fix.** It refuses the command, and names the statement to run first. A clash that exists already refuses only commands on that publication or on that table's family.

**Cost.** Such a command needs one more step.

**Test.** `OtherPublicationsIT.theClashIsRefusedIfTheTriggersMayNotAlterTheTable`.
