# One loss of the journal could cost two truncates

**Found by** the simulator, in one seed of 60,000.

**Seen.** The journal was lost, and the tables got their `truncate`. A moment later they got another. The rows ended right.

**Cause.** The merger had gone on from late batches of a former relay. The present relay's lost batches lay above those, so it met a second hole, and took it for a restored Kafka.

**Fix.** An owner that has answered a loss takes a later hole for a plain gap. Its jump has cleared every `seq` of earlier owners, and it has been the only writer since.
A later owner cannot know that, and still truncates.

**Cost.** None.

**Test.** `OtherHistoryTest.oneLossOfTheJournalCostsOneTruncate`.
