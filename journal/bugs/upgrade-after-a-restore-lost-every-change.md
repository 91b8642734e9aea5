# After an upgrade, a pipeline whose source had once been restored lost every change

**Found by** an outside tester of the operator's tools. The fix in [restore-moved-exclusions.md](restore-moved-exclusions.md) caused it, and no release had it.

**Seen.** The source of a 0.4.0 pipeline was restored from a base backup, and later the pipeline was upgraded. Its tables stayed `live`, and emitted nothing.

**Cause.** Folding the catalog made routes lose their ids at each new history, also at those of 0.4.0. That release wrote no second route for a table that kept its id, so none was left, and the relay dropped the rows.

**Fix.** Only a binding in this release's format makes routes lose their ids.

**Turned down.** Dropping an old route once its table has a newer one. After a physical restore, that route is the only record of a former name, which exclusions follow.

**Cost.** A pipeline whose source was restored from a dump under 0.4.0 keeps that database's stale ids until its next restore.

**Test.** `TopicsIT.routesOutlastARestoreThatAnEarlierReleaseHasFollowed`.
