# The client emptied a kept partition after its detach

**Found by** an independent tester (a model).

**Seen.** The root's topic kept 20,000 rows of a partition that was detached and then dropped, emptied or moved away. BillingMirror had none.

**Cause.** The client, and the rule in formats.md, gave up a placement as soon as a later one was reported.

**Fix.** `Placements` reads the kept rows until the latest placement is whole, and again if that is retired with no rows. A mirror that an earlier client has emptied thus gets them back.
Turned down: following the new copy at once and only falling back, as the kept records may have expired by then.

**Cost.** The new copy is delivered only once it is whole, with positions below the cuts given meanwhile. The table is not exact at those.

**Test.** `KeptPartitionTest`.
