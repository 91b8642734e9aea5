# A table with a former key was never read while it was reloaded

**Found by** an independent tester (a model).

**Seen.** A `debezium` table had lost its key, and was truncated and filled every 6 s beside transactions of 10 s. None of 12 loads reached its topic.

**Cause.** Our own fix 7ad1c4fa had such a lane await a new start after each truncate, and each start waits for the open transactions anew.

**Fix.** A lane that has no rows needs no deletes, so it goes on with its copy as any other does. The script then had 6 of the 12 loads, and ended exact.

**Cost.** None. A load that is truncated again before its turn still comes only in `early`.

**Test.** `FormerKeyTest.aTruncateOfAnEmptyLaneNeedsNoStart`.
