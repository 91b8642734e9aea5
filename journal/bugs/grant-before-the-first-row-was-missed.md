# A grant before the first row was missed

**Found by** an independent tester (a model), on 0.6.0.

**Seen.** The first rows had no events if the grant was on the partition's parent, came after `ADD COLUMN … serial`, or came after 300 newer tables.

**Cause.** The trigger wanted a grant on the leaf itself, the table's first file, and a place among the 500 newest relations.

**Fix.** It looks at every unpublished table with the full identity, and takes in any that has no page (granted.sql). A partition counts if this very command has opened a table above it, so that no other grant undoes a `REVOKE`.

**Cost.** Each `GRANT` on a table or a schema reads `pg_class` whole: a median of 9 ms with 4,000 tables, in one run on a very busy machine. An empty table that was rewritten has its events and also a gap, as it looks like one that was truncated.

**Test.** `UnlockedArrivalsIT`: the three tests that begin with `aGrant`.
