# `destroy` left the tables' topics after a lost catalog

**Found by** an outside tester of the operator's tools.

**Seen.** It exited 0, and every table's topic stayed with its rows.

**Cause.** Only the catalog was asked for their names.

**Fix.** Without a catalog it takes them from `progress` and `schemas`, and deletes those two after them.

**Test.** `DestroyLeftoversIT`.
