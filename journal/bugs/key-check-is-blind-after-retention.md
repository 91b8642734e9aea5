# The key check misses keys whose records have expired (open)

**Found by** an outside tester of this release's fixes for consumers that go by key.

**Seen.** A partition's records had expired. Another table in its `debezium` topic took the same keys, and was dropped. A sink that had followed all along lost those rows, and every table was live.

**Cause.** The check knows a sibling's keys only from the topic.

**Tried.** Nothing in code. Failing each sibling with expired records would stop healthy tables at every drop. A fix needs the sibling's keys, and the rows to restate, from the source.

**Test.** `SharedKeysIT.aKeyWhoseRecordHasExpiredSurvivesTheDropOfASibling`.
