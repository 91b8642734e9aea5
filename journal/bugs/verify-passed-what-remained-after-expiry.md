# `verify` passed flawed records once older ones had expired

**Found by** an outside tester of the operator's tools.

**Seen.** In a topic with a retention, `verify` exited 0 though the remaining records had holes, repeats or foreign records. In a compacted one it also passed a key with an outdated row.

**Cause.** The digest in `progress` stood in for every record from before the command, expired or not. A compacted table fell back on it after any difference.

**Fix.** `RemainingRecords` checks what is left. A hole counts if the record before it is still there after the reading. A compacted table's keys are compared first, and only those with no record are left to the digest.

**Cost.** The remaining records are decoded a second time. Without compaction their values still cannot be compared with the source, as the sum lacks its beginning.

**Test.** `VerifyExpiredIT` and `RemainingRecordsTest`.

**A regression.** The first version failed a healthy `arrow` table, whose record held rows from both sides of a `truncate`: it took the earlier ones for repeats. An outside tester of the fix found it. They are now passed over (`RemainingRecordsTest.aRecordOfManyRowsMayBeginBeforeTheLatestCopy`).
