# `events()` reported a loss for good if a table had ever had an events topic

**Found by** an independent tester (a model).

**Seen.** A table with `events = true` got three changes and was dropped. Every consumer of all tables' events then threw "Kafka no longer holds the early records 1 to 3", at every start.

**Cause.** `early_seq` also counts the records of an events topic. Only the reports said that a table had one, and they are gone within seconds.

**Fix.** The first lane's records in `schemas` say `"events":true`, and it gets a new one when that changes. The client passes over just those seqs, and reports a gap, since the changes that awaited a copy are only in that topic. A lost record next to them still throws.

**Turned down.** Going by the gap from 0 that turning events off announces needs no new member. But it does not say which seqs it covers, so it would hide a later loss.

**Cost.** One record in `schemas` when events are turned on or off.

**Left.** Nothing records the seqs that went to an events topic under 0.8.0, so those still throw. Open with `eventsFromNow()`, or name the other tables.

**Tests.** `EventsTest.earlySeqsThatWentToAnEventsTopicAreAGapAndNoLoss` and `EventsWriterTest.theSchemasTopicSaysWhichEarlySeqsAreThoseOfAnEventsTopic`, which failed before.
