# Ten failed tables end a subscription's exact cuts

**Found by** an outside tester of this release's fixes.

**Seen.** A subscription named a dropped table. Ten unrelated new tables failed for want of a full replica identity. From then on none of its cuts was exact, and the dropped table was `PENDING`.

**Cause.** A table that fails before it is started has no relation in its report, so since [this fix](roll-call-trusted-a-stale-failure.md) it stays in `absent`. Ten fill that list, and the client cannot rule out that a dropped table's namesake was left off it.

**Fix.** A refusal names its relation, and the lane keeps and reports it. The coordinator refuses a table again if its lanes have failed for another relation, or for none.

**Turned down.** Leaving failed tables off a full list would bring back cuts that are wrongly called exact. A longer list only moves the limit.

**Cost.** Marks, checkpoints and reports have one more optional field.

**Tests.** `RollCallerTest`, `RefusalsTest`.
