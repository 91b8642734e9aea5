# BillingMirror lost a new column's values, and called the table exact

**Found by** an outside tester of the clients.

**Seen.** One transaction added and filled two columns of a table with four lanes. The mirror kept 47 of 200 values of the second.

**Cause.** Both schemas have the commit's position, so the next lane's older one passed for new, and the mirror dropped the second column. A source's `TRUNCATE` in such a transaction, or a widened type, could do the like.

**Fix.** At one position, the schema with fewer or narrower columns is the older. Only a truncate that precedes a new copy lets an older position through.

**Cost.** None.

**Later.** That guess [was replaced](mirror-obeyed-stale-schemas.md).

**Test.** `MirrorTableIT`.
