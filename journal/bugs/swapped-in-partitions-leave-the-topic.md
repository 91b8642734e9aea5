# Partitions that are swapped in for a plain table stay in another topic, and nothing fails

**Found by** an outside tester of the fixes.

**Seen.** Under `topic = "{name}.{root}"`, `orders_new` was built partitioned beside `orders`, and took its name. The topic of `orders` ended with none of 201 rows.
No table failed, `status --wait-live` exited 0, and `check` exited 0 with a note. A partition that was made later did fail, and the remedy put it in a third topic.

**Cause.** A table keeps the topic that it first got, here that of `orders_new`. The [guard](partitioned-table-left-its-topic.md) in `TakenTopics` works out the topic that is meant from the parents in the placement, which still say `orders_new`.

**Fix.** A table is audited again when its parents change, and the guard also works out the topic that its present root means. The table fails, with the remedy, if it is in another topic and

- that topic was made for a plain table of the root's name, or
- that topic was the root's name's, has none of the root's present partitions, and the table's first root has no partitions left. That is the same swap between two partitioned tables.

An attach, a move to another root and a plain rename stop nothing at the time. The partitions still [cannot take the topic over](partitioned-table-left-its-topic.md).

**Still open.** Between two partitioned tables, the swap goes unnoticed if the new one gets a partition before the coordinator's next look, or if the two exchange names.
In the first case the catalog and the list are those of a plain rename whose later partitions come and go, which must not fail.

**Cost.** The partitions' topic stands still until an operator acts, and their changes go to `early`. A swap under 0.4.0 fails them at the upgrade, unless the config names their topic.
A tester of this fix found that a partition which was moved from a root that is now empty fails too, at its next audit, once its new root's own partitions are gone. So do the first partitions of a renamed root.
Nothing records when the parents changed, so that looks like a swap while no node ran. The fix was kept, since the old bug was silent. The guard lets go once the replaced table's tombstone is archived, which takes 100 later drops at least.

**Test.** `SwappedPartitionsTest`, and its `alsoIfTheSwapBringsAnotherPartition` and `norIfItLeftNoneBehindAndOutlivesItsNewSiblings` for what is open.
