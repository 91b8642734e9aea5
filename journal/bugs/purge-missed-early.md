# `purge` missed what a stopped table had sent to `early`

**Found by** an outside tester of the operator's tools.

**Seen.** A table stopped at a new column, and its changes went on to `early`. The column was excluded, and `purge` found nothing.

**Cause.** `early` was searched only if some record in `schemas` had the column, and a stopped table's new shape has none.

**Fix.** `early` is always searched, for excluded names and for any that the latest schema lacks. While the table still waits for its start, `purge` exits 1.
`purge --yes` also exits 1 if staged chunks must stay, and records whose schemas are lost count as exposed.

**Cost.** `check` and `purge` read `early` once for each shard with such a table.

**Test.** `PurgeAfterMigrationsIT`.
