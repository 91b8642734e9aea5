# Updates are refused after `pg_upgrade --no-statistics` to 18 (open)

**Found by** a review of the manual.

**Cause.** The upgrade restores Tidemark's publication without its generated columns. Restored statistics are the only step after that which runs code of ours.

**Why it stays.** [other-publications.md](../other-publications.md#pg_upgrade-to-18) lists what was tried. Two more ways were considered and not built. A login trigger exists only from 17 on, runs at every
connection, and can shut everyone out. A domain's check in a restored policy or view runs before the publication exists, so it would have to create an event trigger with the rights of whoever restores.

**Changed.** `check` and the printed script say so for each table with a generated column, before it is altered.

**Test.** `SourceHazardsIT.updatesWorkAfterAnUpgradeThatCarriesNoStatistics`, expected to fail.
