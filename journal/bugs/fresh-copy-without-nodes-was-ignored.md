# `resnapshot --fresh` for a deleted topic did nothing if no node ran

**Found by** the project itself.

**Seen.** The nodes were stopped, a table's topic was deleted, and the command was given. At the next start the table failed, and asked for that very command.

**Cause.** No report showed a failure, so the mark had no base. And a damaged lane heeds no mark from before its damage, as that mark's base may have been used.

**Fix.** With no node running, the command looks whether the topic is gone or has another id. If so, its mark has a base and counts as later than the loss. The next merger finds the loss at its takeover, before it can have used that base.

**Turned down.** The same with nodes running. An owner could send records at the base before it notices the loss, and its successor others. There the command writes a second mark instead.

**Cost.** One more question to Kafka.

**Test.** `DeletedTopicIT`.
