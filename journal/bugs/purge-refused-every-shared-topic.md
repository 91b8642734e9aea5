# `purge` refused every table in a shared topic

**Found by** a review (a model) of 0.6.0's limits.

**Seen.** A partition in its root's topic could not be purged, even if no other table had a record there. Its values stayed until the pipeline was destroyed.

**Cause.** Kafka deletes only a partition's beginning, and `purge` did not look at what lies there.

**Fix.** It reads the partition up to the cut. If every record there is an earlier one of a table that is being purged, each table loses just what it would lose in a topic of its own, and the cut is made.

**Cost.** That read, which ends at the first record in the way.

**Test.** `OpenBugsOfOutputIT.aPartitionCanBePurgedInItsRootsTopic`, `PurgeOfSharedTopicsIT.partitionsThatExcludeAColumnTogetherArePurgedTogether`.

**Left open then,** and [closed since](purge-could-not-cut-a-shared-topic.md). Another table's rows can lie before the cut, and one `debezium` partition's new copy can precede another's deletes. `PurgeOfSharedTopicsIT.soIsATableBesideOneThatExcludesNothing` is marked.
All those tables would have to be copied afresh at one place, with every delete before the first copy. A kept table that has been dropped cannot be copied at all. We had no time to build that, and a wrong cut cannot be undone.
