# A denial that ended during a takeover lost part of a torn commit

**Found by** the simulator, in a sweep with `REFUSE_WRITES` and `LOG_EXPIRY`. No release has it.

**Seen.** A commit's early records were aborted, and `early` was then denied. The successor finished the commit without them.

**Cause.** It looked at the partitions, and only then asked whether any was denied. A denial that ended in between left a part that looked deleted. So did one that began after the question.

**Fix.** Where a commit may be torn, the look that counts comes between two such questions.

**Cost.** A second look, after a tear only.

**Test.** `FinisherTest.aDenialThatEndsDuringTheLookLosesNoPart` and `aDenialThatBeginsBeforeTheCopyLosesNoPart`.
