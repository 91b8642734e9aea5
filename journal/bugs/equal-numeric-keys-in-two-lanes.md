# Equal `numeric` keys had different hashes (open for earlier releases' tables)

**Found by** two outside testers of the clients. The first read it in the code, and the second showed it on a compacted topic.

**Seen.** In the `debezium` format, 1.5 and 1.50 have one Kafka key if the `numeric` has no scale. A migration gave 200 keys a trailing zero, and after the repair a sink that goes by key had 92 rows.
With `partitions`, the two forms could also be in different partitions.

**Cause.** A row's hash follows the key's text, and the format drops trailing zeros, as Debezium does. The hash picks the lane, and a repair puts a delete before an insert only among equal hashes.

**Fix.** In that format such a column is hashed without its trailing zeros. A move between partitions compares keys in the same way, which a tester of the fix found missing.

**Failed first.** Refusing such a table if it has `partitions`. That left the repair wrong, and was taken out again.
A `__text_` member would change the keys of ordinary values such as 1.50, and a sink that reads the key by its schema would not see it.

**Cost.** The hash of such a key is new in the stored format.

**Still open.** A table that an earlier release began keeps its hashes. Its lanes hold rows by them, and so does a copy that is under way. Changing them takes a new copy of every such table, and most never rewrite a key.

**Tests.** `CompactionIT.aRepairThatGivesNumericKeysTrailingZerosKeepsTheirRows`, `SharedKeysIT.aRowSurvivesAMoveThatRewritesItsNumericKey` and `LanesOfKeysTest`, whose second case is marked as a known issue.
