# A `"char"` above 127 made records unreadable on PostgreSQL 14

**Found by** an outside tester who checked a record of writers and consumers.

**Seen.** The record held the bare byte, and was `exact`. JSON parsers and pyarrow refused it.

**Cause.** Version 14 prints that byte as it is, though the server's encoding is UTF-8.

**Fix.** The merger fails the table, with the remedy, when a `"char"` column or an array of them has such a byte.

**Turned down.** Escaping it as version 15 does, which needs the same change in the copy, the log and `verify` for a type meant for system catalogs. Refusing every such column, which would stop tables that work.
A `"char"` inside a composite is not checked.

**Cost.** None for other tables.

**Test.** `RawCharacterTest`.
