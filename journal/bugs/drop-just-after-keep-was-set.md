# A table that is dropped just after `on_drop = "keep"` was set is emptied (open)

**Found by** a review of the manual against the brief, and reproduced by the test below.

**Cause.** Settings reach a merger in a start mark. A drop that is logged before that mark is merged under the old ones.

**Thought through, but not built.** The truncate could wait for the coordinator's retire mark. But a table that is dropped and made again in one transaction would then lose its first events, and a replay of 0.4.0's journal would differ.
Nor would it be enough: the key is usually set on the parent, and nothing records the parents of a partition that is gone.

**Test.** `KeptRowsTest.aDropThatPrecedesTheStartMarkObeysTheNewSetting`, marked as a known issue.
