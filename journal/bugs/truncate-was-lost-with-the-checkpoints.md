# A kept table forgot its `TRUNCATE` when Kafka lost the checkpoints

**Found by** the developer who fixed [the plain case](truncated-rows-were-kept.md), and repeated in a scripted shard.

**Seen.** A table under `on_drop = "keep"` was truncated. Kafka lost the checkpoints before its rows were deleted downstream, and it was dropped. The rows stayed.

**Cause.** Only the checkpoint said that they awaited their deletes. A lane that is salvaged from its last report knew nothing of it.

**Fix.** Reports have `disowned`, and a salvage takes it over. A truncate that sets it is reported with its commit, also in a lane that does not follow its table.

**Limit.** If the topic has records beyond the last report, they may have deleted the old rows and brought new ones. The truncate then counts as one in a gap, so the rows stay, with an `error`.

**Cost.** One more field in such a lane's reports, and an earlier report.

**Test.** `SalvagedTruncateTest`.
