# A change just before a drop emptied a table whose rows were to be kept

**Found by** the developer of the fix for [`NO INHERIT`](no-inherit-in-a-migration-truncated.md).

**Seen.** A table under `on_drop = "keep"` had a change that calls for a new copy, and was dropped before that copy. Its topic ended with a `truncate`.

**Cause.** The `truncate` went out at the change, when the drop was not yet known.

**Fix.** Such a table only stands still, as one with `on_schema_change = "stop"` does. Its next start is a repair if the old rows still fit its columns and key, and else begins with the `truncate`.

**Still open, with no fix possible.** In that second case the `truncate` must precede the first new row. After a drop during the copy, the source no longer has the rest.

**Cost.** A repair reads the topic back, which a fresh copy does not.

**Test.** `KeptRowsTest.aRewriteJustBeforeADropKeepsTheRows`, and `theyOutlastADropDuringThatCopy` for what is open.
