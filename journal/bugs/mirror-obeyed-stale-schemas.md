# BillingMirror dropped and cast columns on a stale schema's word

**Found by** an outside tester of the clients, as four bugs.

| seen | the schema that it obeyed |
|---|---|
| 58 of 101 values of a new column, and `exact` | A failed lane's, which hears of no DDL. |
| A new column NULL after a start-over | That of the client's truncates for expired records. |
| A restored column NULL after a restart | The former history's, whose position was higher. |
| `invalid input syntax` at every start | The new table's, applied before its truncate had removed the old rows. |

**Cause.** The mirror guessed which of two schemas was newer, and altered the table to match. [The earlier fix](mirror-lost-a-new-column.md) only refined the guess.

**Fix.** The guess is gone. A change may only add or widen a column of a table that has rows, and a column with values of two unrelated types is `text` meanwhile.
Only a cut at which the table is exact drops a column or gives it its final type. A truncate's schema is not used. A cut also prefers a live lane's schema to a failed one's.

**Cost.** While a table is not exact, it may keep a dropped column, or lack a new one that no row has yet. Where lanes of two types overlapped, it is rewritten once.

**Test.** `MirrorTableIT`.
