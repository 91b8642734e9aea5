# A root was exact with a kept partition twice, or without one

**Found by** two independent testers (models).

**Seen.** With `--keep-dropped`, a root had 4,000 rows for 2,000 after a restore from a dump. It had 3,000 after a backup or a failover undid a drop, or after a detach and an attach in a `{root}` topic.
It lacked a dropped partition for good if a query held the root at that moment. After the restore, or a swap of two tables, users' views went on reading the kept copy.

**Cause.** Nothing took a kept table from its root, and every former copy was put there. The result of the attempt to put one there was ignored, so a lock timeout passed for columns that do not fit. Keeping a table moved it, with all that depended on it.

**Fix.** [One class decides what stands under a root](../kept-tables-in-the-mirror.md), and each cut checks that no such table is a live partition. A refusal that may pass blocks the family, which is tried again.
Rows are copied out of a table whose name stays in use, or which a view reads.

**Cost.** That copy holds up the commit. Each cut reads the names of the kept partitions. 

**Test.** `MirrorKeptTablesIT`, and `MirrorUpgradeIT` for a root that release 0.8.0 has doubled.
