# A hole was forgotten with the aborted records that filled it

**Found by** the simulator, in seeds 39047829, 39057382 and 39058388 of 4317db73.

**Seen.** A table's partition lost its last records, and a takeover said so. That owner ended before its first commit. The next one wrote on top of the hole, with no `truncate`.

**Cause.** The owner under which the partition went back had filled it beyond the saved offset with aborted records. So only the missing commit marker showed the hole. Then the partition's records were deleted, as retention would, and the first takeover had kept its finding only in memory. 87da1f09 does the same. The wait for the relay at an old chunk can put off the first commit for as long as the source is down.

**Fix.** A takeover that finds a hole at once saves an offset that the partition cannot reach, as one after plain batches already did. The first commit of the owner replaces it.

**Still open.** If those records are deleted before any takeover has read them, nothing shows the hole. The partition then looks like an idle one whose last transaction was aborted and has expired.

**Failed attempt.** Taking every deleted marker with later offsets for a hole. The open case then passes, but `abortedRecordsThatAreDeletedAreNoHole` fails: a plain kill costs an idle table a `truncate`.
No rule on offsets can do better. Two lost offsets and five aborted records leave the same start, end and saved offset as no loss and three aborted records. With one aborted record, they leave those of a partition that has only expired.

**Turned down.** Having the owner that meets the hole save it: it may die before its write is answered. Asking for the partition's end before each write: the loss can come between the two. Saving the leader's epoch: a clean election raises it too.

**Cost.** One more commit in a takeover that finds a hole. No format changes.

**Test.** `RefilledHoleTest`, whose `aHoleThatNoOwnerHasSeenIsKnownToTheNext` shows the open case, and `PartitionGoesBackIT.nothingIsCommittedOnTopOfAHoleAndNothingTwice`.
