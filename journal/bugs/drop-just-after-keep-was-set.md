# A table that is dropped just after `on_drop = "keep"` was set is emptied (open)

**Found by** a review of the manual against the brief, and reproduced by the test below.

**Cause.** Settings reach a merger in a start mark. A drop that is logged before that mark is merged under the old ones.

**Not tried yet.** The truncate could wait for the coordinator's retire mark, which knows the config. Every drop's truncate would then come after the drop's own position, and a replay of 0.4.0's journal would differ.

**Test.** `OpenBugsOfLossesTest.aDropThatPrecedesTheStartMarkObeysTheNewSetting`, marked as a known issue.
