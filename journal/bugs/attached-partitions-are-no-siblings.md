# A table that is attached later is not always a sibling (open)

**Found by** an outside tester of this release's fixes for consumers that go by key.

**Seen.** Two partitions were each made as a table, filled and attached, in one `debezium` topic. The second replaced the first, which was dropped. A sink that goes by key lost all their rows.

**Cause.** A placement does not learn of an attach. So nothing tells such a table, once it is detached or dropped, from a plain one in the topic. Two of them can also get different shards, and a move between them is not followed.

**Tried.** Taking every table without parents for a sibling, which [harmed plain tables](key-check-hit-other-tables.md). The key check now asks the source, which helps only while the table is attached.
A fix needs the attach in the journal and in the lane's state, and a way to move a table to other shards. That was not attempted.

**Test.** `SharedKeysIT.aKeySurvivesTheDropOfAPartitionThatWasAttachedLater`.
