# A right that was missing for a moment failed a table

**Found by** a reading of the journal and the manual.

**Seen.** The table needed `resnapshot`, with a gap and a `truncate`.

**Cause.** The first refusal was taken for a lasting one.

**Fix.** The shard starts over for half a minute before it fails the table.

**Turned down.** Waiting for ever, as one table would then stop the others.

**Cost.** A denial that lasts holds up the shard's other tables for that long, and then still fails its own. So does a refused record, at once.

**Test.** `PassingDenialIT`.

**Still open.** The journal has the refused change, yet it gets no event. One lane would have to wait while its shard goes on, and a shard has one place in the journal.
`PassingDenialIT.aRecordThatWasTooLargeArrivesOnceTheLimitIsRaised` is expected to fail.
