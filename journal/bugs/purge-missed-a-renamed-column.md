# `purge` missed a renamed column after an earlier exclusion

**Found by** an outside tester of the operator's tools.

**Seen.** A table had been purged of one column. Another was renamed and excluded while no node ran, and its values stayed.

**Cause.** Lost columns were suspected only if no schema had ever had an excluded name.

**Fix.** Both tests always apply, and the later cut wins.

**Cost.** A column that is simply dropped from such a table is listed too.

**Test.** `LaneSchemasTest`, `PurgeAfterMigrationsIT`.
