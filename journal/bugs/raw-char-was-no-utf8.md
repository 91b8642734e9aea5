# A `"char"` above 127 made records unreadable on PostgreSQL 14

**Found by** an outside tester who checked a record of writers and consumers.

**Seen.** The record held the bare byte, and was `exact`. JSON parsers and pyarrow refused it.

**Cause.** Version 14 prints that byte as it is, though the server's encoding is UTF-8.

**Fix.** The merger fails the table, with the remedy, when any value is no UTF-8.

**A first version** looked only at columns whose type is named `"char"`. An outside tester put the byte inside domains and composites. A cast puts it into `text` too, so types say nothing.

**Turned down.** Escaping it as version 15 does, which needs the same change in the copy, the log and `verify` for a type meant for system catalogs. Refusing every such column, which would stop tables that work.

**Cost.** The merger reads each byte of every row once more, also of a chunk that it used to pass on unread. That was not measured.

**Test.** `RawCharacterTest` and `Utf8Test`. `RawCharacterIT` shows it on version 14.
