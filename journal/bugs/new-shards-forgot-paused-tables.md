# New shards forgot that a table was paused

**Found by** a reviewer and two independent testers (models).

**Seen.** A table was paused, `shards` was raised, and the table moved to a new shard. It was then read.

**Cause.** Only checkpoints had the paused names. A new shard, and one that starts blank after a loss, is made from a report.

**Fix.** Reports have the names, as `paused_tables`, and both kinds of shard take them over.

**Cost.** A field in full reports while a table is paused.

**Test.** `BlankShardTest`.
