# A report counted parked records that had been given up

**Found by** a developer, with a script on real processes.

**Seen.** `resnapshot --fresh` gave up a table's parked records, and a running Java client threw `MissingRecordsException`.

**Cause.** With its backlog gone, the lane's report was no longer corrected. Its `seq` jumps only at the start, which comes a moment later.

**Fix.** Until then `seq` stays that of the last report, also across a takeover, and the lane is `parked` with no bytes. Nodes go by `used_seq`, or by `seq` where that is absent.

**Failed attempt.** With the `seq` alone, a consumer of events went on, and later got two delivered records out of order.

**Turned down.**
- Showing nodes the lower count too. A new epoch would then deliver a kept table's given-up records.
- Taking the count from the command's mark. If the topic is mended meanwhile, `seq` would go back.
- The truncate at the mark. Kept rows may go only at a start, which shows that their table is still there.

**Cost.** One read of the shard's reports for each such command.

**Test.** `GivenUpDeletesTest.noReportPromisesTheRecordsThatWereGivenUp`, in place of a marked test of the client.
