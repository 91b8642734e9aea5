# The manual's dump broke updates after a move to 18

**Found by** an outside tester of the operator's tools. No release had this advice.

**Seen.** After such a dump was restored into 18, every table with a stored generated column refused updates and deletes.

**Cause.** The correction of Tidemark's publications hangs on one materialized view. The manual's `--exclude-table` left that out, and kept the publications.

**Fix.** The pattern spares that view, on which `pg_dump` needs no right.

**Not possible.** A dump with `--schema-only` fills no view, and restores the event triggers after the publications, so it runs none of Tidemark's code. That is part of the known issue on `pg_upgrade`.

**Cost.** None.

**Test.** `SourceHazardsIT.updatesWorkAfterAMoveTo18ByTheManualsDump`, which takes the pattern from the manual. The build has no `pg_dump`, so a real dump and restore were run by hand.
