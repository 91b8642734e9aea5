# Partitions that are swapped in for a plain table stay in another topic, and nothing fails

**Found by** an outside tester of the fixes.

**Seen.** Under `topic = "{name}.{root}"`, `orders_new` was built partitioned beside `orders`, and took its name. The topic of `orders` ended with none of 201 rows.
No table failed, `status --wait-live` exited 0, and `check` exited 0 with a note. A partition that was made later did fail, and the remedy put it in a third topic.

**Cause.** A table keeps the topic that it first got, here that of `orders_new`. The [guard](partitioned-table-left-its-topic.md) in `TakenTopics` works out the topic that is meant from the parents in the placement, which still say `orders_new`.

**Open.** No fix was tried. Going by the listed parents would not be enough: the guard sees only tables that are due for a mark, and passes those whose topic is in use.

**Test.** `SwappedPartitionsTest.itsPartitionsTakeOverTheTopicOrFail`, a known issue.
