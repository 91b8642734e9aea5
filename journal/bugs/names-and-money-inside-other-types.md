# A `regclass` or `money` inside another type went unnoticed

**Found by** an outside tester of PostgreSQL.

**Seen.** A table with a `regclass` in a composite, or in an array of a domain, was captured. After a rename its rows were wrong for good, and marked `exact`.

**Cause.** Only the column's own base type was looked at. `money` had the same hole, and was not checked at all when `ADD COLUMN` brought it into a live table.

**Fix.** One query, `TypeParts`, finds a type's parts through domains, arrays, composites and ranges, for `check`, the set-up script, the triggers and fingerprints.
The currency is now part of a table's description, so the triggers' announcements are held to it too.

**Cost.** Such tables fail after the upgrade, until the column is excluded or the risk accepted.

**Test.** `NestedTypesIT`.
