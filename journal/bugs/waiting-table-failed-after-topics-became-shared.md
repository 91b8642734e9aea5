# A table that waited to start stayed failed after `output.topics` changed

**Found by** an outside tester of the fixes.

**Seen.** A new table waited for its replica identity. `output.topics` became `"shared"`, and another table was placed in `lab.tables`. With its identity, the first table still failed: "its topic lab.tables was made for several tables".

**Cause.** `TakenTopics`, from the fix for [a table that left its topic](partitioned-table-left-its-topic.md), took any topic other than the one that the config means for one with a suffix. This table had only been placed under the earlier config.

**Fix.** It holds a table back only if its topic is the meant one with a suffix.

**Cost.** None.

**Test.** `TakenTopicsTest.aTableStartsInItsOwnTopicAfterTopicsHaveBecomeShared`.
