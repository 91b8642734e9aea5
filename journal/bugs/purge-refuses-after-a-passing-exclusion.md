# `purge` refuses a table after a passing exclusion

**Open.** Found by an outside tester of exclusions.

**Seen.** A table with `on_schema_change = "stop"` had its list go from `pan` to `cvv` and back, and then got a `resnapshot`. `purge` exited 1, saying that it "is not being copied without pan yet", though it never emitted `pan`.
After `resnapshot --fresh`, which the message suggests, `purge` succeeded.

**Cause.** It came with [keeping events through such an edit](excluding-a-column-loses-events.md). `early` now gets a schema without `cvv`, and the repair has one with it.
`LaneSchemas.afterHiddenLosses` cannot tell that from `cvv` being renamed to `pan`, and another column taking its name. Just before that change, the same run passed `purge`, but 635 of the table's 764 changes had no event. So the change stays.

**Why it is open.** No change was run. Waiving the check for a lane that is `alwaysExcluded` was turned down on reading the code: a renamed column that was the table's last has no heirs either, so `purge` could report success and leave its values.
A fix must record why `early` lost the column.

**Test.** `LaneSchemasTest.aColumnThatWasOnlyExcludedForAWhileDoesNotCount` is marked as a known issue.
