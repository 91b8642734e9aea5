# `tail --follow` skipped a topic, or ended at a deleted one

**Found by** an independent tester (a model).

**Seen.** If its reader stalled through two moves, the records of the middle topic never came. Deleting a former topic ended it.

**Cause.** It asked only for each table's latest placement, and kept asking for the ends of all topics that it had read.

**Fix.** It takes every placement since its first, and lets go of a topic that is gone and that none of its tables is in.

**Cost.** None.

**Test.** `TableTailIT.tailFollowsATableThroughSeveralPlacementsThoughTheFirstTopicIsDeleted`
