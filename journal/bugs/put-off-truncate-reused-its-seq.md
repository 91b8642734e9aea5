# A truncate that was put off could use its `seq` twice

**Found by** the simulator, once it ran with `on_drop = "keep"`.

**Seen.** After a loss in Kafka, a kept table's start sent a `truncate`. A second loss undid that, and the next start sent another with the same `seq` and a later `pos`.

**Cause.** The jump goes by the time of the first loss, which the lane saves. A second loss left that time as it was. A table whose record was refused had the same hole.

**Fix.** Each loss renews the time.

**Cost.** None.

**Test.** `KeptRowsTest.aTruncateThatKafkaLosesLeavesItsSeqUnused`.
