# `destroy` left the slot on a former primary

**Found by** an outside tester of the operator's tools.

**Seen.** After a switchover on PostgreSQL 14, the new standby kept its slot, and with it its log. `destroy --yes` exited 0.

**Cause.** It looked only at the primary.

**Fix.** It visits every host of `source.url` that has the same database.

**Cost.** It exits 1 while one of them cannot be reached.

**Test.** `DestroyLeftoversIT`.
