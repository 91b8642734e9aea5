# The client brought back the rows of a former placement

**Found by** an independent tester (a model). It came of [the fix for kept partitions](the-client-emptied-a-kept-partition.md), and was never released.

**Seen.** A table got more partitions in another topic, or a kept partition was detached and attached again. When it was later dropped or renamed, the client and BillingMirror had the 100 rows of the time of the move, at an exact cut.

**Cause.** `Placements` went back to any former placement with rows once the latest was retired empty.

**Fix.** A former placement is given up for good once a later one has been whole under the same root, or like it under none. If it was not kept, any later one will do. The reports of 0.6.0 have all that this needs.

**Cost.** None.

**Left.** A last report with an `error` does not say whether its lane was ever whole. So if a kept table ends empty while it is not live, its former rows come back, beside that `error`.

**Tests.** `KeptPartitionTest.butNotIfItHasBeenAttachedAgain` and `norDoThoseOfATopicThatTheConfigHasGivenUp`.
