# After a power loss, a chunk's seqs came again with other rows

**Found by** an outside tester, who cut the power of all three brokers in mid-copy.

**Seen.** One shard's journal had reached the disks. Its last checkpoints, the committed records that went with them and their staged chunk had not.
A running `read_committed` consumer got 12,251 seqs again with other contents, and ended 373 rows off. The table was `live`, and `verify` passed.

**Cause.** A merger read a lost chunk again if its topic showed [no record of it](lost-chunk-truncates.md). So it took the absence of records for proof, just when the lost chunk showed that Kafka loses things.

**Fix.** Every lost chunk fails its table until `resnapshot --fresh`, as the fault model says of acknowledged data. The rule of what is new, the search for the last aborted position,
the flag in each commit, and a successor's [wait for the relay](lost-chunk-after-a-restored-kafka.md) have all gone.
A reviewer saw that our first fix left `debezium` sinks wrong, as their deletes came from a topic that may lack what they hold. So the loss counts as one of output.

**Turned down.**
- Believing the topics only if no leader has been elected since. A partition that has had no commit has no count to compare with, and a second takeover forgets what the first saw.
- Healing only beyond the journal's end at the takeover. If the journal's tail is lost too, a relay journals the same high mark again, which then looks new.

**Cost.** Deleting `_staging` or `_chunks` in mid-copy, or the loss of both brokers that hold a chunk, costs a command and a copy of that table. Neither is a fault that is promised to heal.

**Test.** `LostChunkTest.aChunkThatIsLostWithItsCommittedRecordsGivesTheirSeqsToNoOtherRows`. The tests that expected healing now see the stop, run the command, and demand the same rows.
