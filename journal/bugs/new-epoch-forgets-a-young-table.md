# A new epoch forgets a table of which only its topic is left

**Found by** an independent tester (a model), who cut the last seconds off the pipeline's own topics. **It is open.**

**Seen.** A table was made in those seconds, and its topic kept its records. After `new-epoch` the table failed, as its topic passed for another program's. If it was gone by then, its topic was never emptied.

**Cause.** Tables are sought only in the catalog, the journal, the checkpoints, `progress` and `schemas`.

**Tried.** [A patch](../young-tables-by-their-topics.patch) adds, when the catalog is rebuilt, each topic that one of the pipeline's producers has begun and that has its table's default name. In its test the catalog was never found to have gone back, so it was not rebuilt, and the patch did not run.
The search belongs in every new epoch, also in one of a single shard.

**Test.** `PowerLossIT.aYoungTableOfWhichOnlyItsTopicIsLeftGoesOnThereAfterANewEpoch`, which is marked as a known issue.
