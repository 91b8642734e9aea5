# A new partition let out what its waiting sibling withheld

**Found by** an independent tester (a model).

**Seen.** A partitioned table with an excluded column was dropped, and its section removed. A restore brought it back, and it waited for `allow`. A partition that was then made in a gap was live with that column.

**Cause.** The waiting table had taken the last record of the column over, and only doubted it. So the pipeline counted as having no exclusions.

**Fix.** A table that waits for `allow` counts as one.

**Cost.** Other new tables wait meanwhile, as they do beside a list.

**Test.** `EndedGatesTest.whileItWaitsSoDoesATableFromAGap`.
