# A shard with no table forgot `pause` with its checkpoints

**Found by** an outside tester of the operator's tools.

**Seen.** After `pause` and the loss of `_checkpoints`, a new table was copied.

**Cause.** A salvaged shard inferred the pause from its lanes, and this one had none.

**Fix.** Reports say whether the shard is paused. The inference stays, for reports of earlier releases.

**Cost.** An optional field `paused` in `progress`.

**Test.** `PauseAllTest`.
