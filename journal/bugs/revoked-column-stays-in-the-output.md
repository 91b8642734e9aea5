# A column whose grant is revoked stays in a live table's output (open)

**Found by** a developer, while fixing [the same for a new column](ungranted-column-was-emitted.md).

**Seen.** After `REVOKE SELECT`, changes go on with the column until the table is next read.

**Cause.** Logical decoding ignores grants, and no trigger of Tidemark's fires on `REVOKE`.

**Not tried yet.** An event trigger on `REVOKE` is not told which tables it touched, so it would have to look at all that are published. None fires when the role loses a membership, so polling is needed as well, and that is late by its interval.

**Test.** `ColumnGrantsIT.aColumnWhoseGrantIsRevokedLeavesTheLog`, which is expected to fail.
