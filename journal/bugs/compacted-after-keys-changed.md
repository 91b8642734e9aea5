# A table cannot be compacted once its Kafka keys have changed (open)

**Found by** an outside tester of the clients.

**Seen.** With `debezium_schemas`, an enum in the primary key got a value, and some rows were deleted. When `compact` was set later, the table failed with "cannot be read back", and 60 keys had a row for the source's 40. Repeated once.

**Cause.** A key's bytes include the enum's labels. Only a compacted table is emptied and copied when they change, so here the later deletes have other keys than their rows.

**Not fixed.** Two ways were weighed, and neither was built. Copying again at every change of the keys breaks the promise that a new label needs no copy, and helps no topic that exists.
Deleting all rows when compaction begins does not help either, as those deletes get today's keys. It needs tombstones for the keys as they are stored, and a chunk carries only rows.

**Test.** `VerifyAfterChangesIT`, as a known issue.
