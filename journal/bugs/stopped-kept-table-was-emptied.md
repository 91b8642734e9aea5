# A stopped table under `on_drop = "keep"` was emptied with no operator

**Found by** an outside tester of the fixes.

**Seen.** A table had `on_schema_change = "stop"` and `on_drop = "keep"`. It failed at a `DROP COLUMN`, and was then truncated and dropped. Its topic got a `truncate` while it was still failed.

**Cause.** Since [an earlier fix](truncated-rows-were-kept.md), a drop empties a kept table whose rows await their deletes. It did not ask whether the lane waits for an operator.

**Fix.** Such a lane emits nothing at the drop. It still owes the deletes, and makes them when it is retired after a `resnapshot`.

**Left as it is.** With the default `on_drop`, a drop gives a stopped table its `truncate` at once.

**Cost.** Rows that the source has truncated stay downstream for as long as the table is failed.

**Test.** `StoppedKeptTableTest`.
