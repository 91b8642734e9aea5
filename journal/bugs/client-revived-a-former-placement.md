# The client brought back the rows of a former placement

**Found by** an independent tester (a model). It came of [the fix for kept partitions](the-client-emptied-a-kept-partition.md), and was never released.

**Seen.** A table got more partitions in another topic, or a kept partition was detached and attached again. When it was later dropped or renamed, the client and BillingMirror had the 100 rows of the time of the move, at an exact cut.

**Cause.** `Placements` went back to any former placement with rows once the latest was retired empty.

**Fix.** A former placement is given up for good once a later one has been whole under the same root, or like it under none. If it was not kept, any later one will do. The reports of 0.6.0 have all that this needs.

**Cost.** None.

**Left,** and [fixed later](late-consumer-takes-older-kept-rows.md): a last report with an `error` did not say whether its lane was ever whole.

**Tests.** `KeptPartitionTest.butNotIfItHasBeenAttachedAgain` and `norDoThoseOfATopicThatTheConfigHasGivenUp`.
