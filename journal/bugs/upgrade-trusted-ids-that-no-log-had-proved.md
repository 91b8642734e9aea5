# An upgrade's column ids were trusted though no log had proved them

0.4.0 knew excluded columns only by name, so `upgrade` takes their ids from the source as it is. Renames in the stop can give a secret a captured name and leave all names as they were. Only the unread log shows that.
`upgrade` refused a source that had lost that log. But if the slot was lost a moment later, the gap compared the wrong ids with themselves, and the secret was emitted.

**Fix.** Such a gate's record is marked `unproved`. A gap or a new epoch doubts its columns, so the table waits for `allow`. The coordinator clears the mark once a relay has passed a heartbeat from after the upgrade.

**Turned down.** Doubting them at once, which would cost every such upgrade a gap. Storing the upgrade's position, as `upgrade` would have to write to the source to get one.

**Test.** `EndedGatesTest`, `GatesFromExclusionsTest`.
