# `on_schema_change = "stop"` missed a rewrite while the table was not logged

**Found by** an outside tester who checked a record of writers and consumers.

**Seen.** A migration turned the replica identity off, rewrote a column's values, and turned it on again. The table was repaired to the new values with no `resnapshot`.

**Cause.** No trigger announces DDL on an unpublished table. The next start compared only shapes, and threw away the fingerprint that would have shown the rewrite.

**Fix.** A table that is to stop keeps its fingerprint through a start that no operator has approved. The start's own fingerprint is then compared with it, before any read.

**Cost.** Fingerprints err towards a change, so such a table can stop needlessly after a gap, in the cases that schema-changes.md lists.

**Test.** `UnannouncedRewriteTest`.
