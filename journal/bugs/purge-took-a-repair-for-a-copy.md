# After a `TRUNCATE`, `purge` took a repair for a fresh copy

**Found by** an outside tester of the latest fixes.

**Seen.** A gap hid the rename of a column that was then excluded, and `purge` rightly refused. After a `TRUNCATE` it succeeded, though the repair's deletes still held all 100 values.

**Cause.** `LaneSchemas` took the last schema at or below `first_seq` for that of the latest copy, and cut there. A `TRUNCATE` moves `first_seq` and writes no schema. The search for a name that another column has taken had the same mistake.

**Fix.** Where only the latest emptying proves records clean, the cut is at `first_seq` itself.

**Cost.** In such a table, `purge` also deletes clean records from before a later `TRUNCATE`.

**Test.** `LaneSchemasTest.aTruncateDoesNotMakeARepairPassForACopy`.
