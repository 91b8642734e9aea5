# A change just before a drop empties a table whose rows were to be kept (open)

**Found by** the developer of the fix for [`NO INHERIT`](no-inherit-in-a-migration-truncated.md).

**Seen.** A table under `on_drop = "keep"` has a change that calls for a new copy, and is dropped before that copy. Its topic ends with a `truncate`.

**Cause.** The `truncate` goes out at the change, when the drop is not yet known.

**Tried.** Nothing. Putting the `truncate` off until the copy starts would cover only a drop that comes before that.

**Test.** `OpenBugsOfLossesTest.aRewriteJustBeforeADropKeepsTheRows`.
