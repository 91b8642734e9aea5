# An heir's early delete leaves a kept row (open)

**Found by** an independent tester (a model).

**Seen.** Under `on_drop = "keep"` and `{root}`, a `debezium` partition was split, and ten rows were deleted before its successors were live. A JDBC sink kept 100 rows for 90, and `verify` passed.

**Cause, by reading.** The heir's insert and delete both go to `early`, and its copy lacks the row. So the key's last record is the kept one.

**It is no limit,** as the log has the delete. A draft of the second way failed 1 of the first 1,000 seeds (seed 6: "a row counts twice"), and there was no time to trace that.

| way | what stands against it |
|---|---|
| Repair the heir against the kept rows in its range | An empty partition in a dropped one's range would delete the history that `"keep"` protects. |
| Emit the uncopied row and its delete as a pair, at the delete's position | The lane's records still add up, so this looks best. But a lane must then write before its start, when its key and its dealing are only the relay's guess. A pair in the wrong Kafka partition could remove a later row. |
| After the copy, read the lane's deletes back from `early` | It needs a new kind of read, and those records may have expired. |

**Test.** `ReturnsTest.anHeirsEarlyDeleteTakesOneOfThem`, marked.
