# A commit that could not be decoded took all later ones with it

**Seen.** When the catalog of its time could not explain a change, the relay replaced its slot. So everything up to the present became a gap, which after an outage is a great deal.

**What PostgreSQL's source says** (read in 14 and 18).
- `DecodeCommit` forgets a transaction, unread, if its commit record begins before the stream's start. It still runs its invalidations. So a start inside that record passes over just that one, and the slot need not move.
- `XLogSendLogical` publishes `sentPtr` after each record, and `WalSndErrorCleanup` leaves it. So after the error `pg_stat_replication.sent_lsn` is the end of the record before the failing commit. Only `pg_read_all_stats` may see it.
- Version 14 sends `BEGIN`, with the commit's place, before any change. Later ones send it only with the first thing that they send.

**Fix.** The tail takes the place from `BEGIN` or from `sent_lsn`, and starts a stream there. The next commit carries the mark `Undecoded`.

| invariant | how |
|---|---|
| Every relay delivers the same. | The place is a function of the log, and the mark is one entry of the next commit. A confirmed position is before the failing commit or after the mark. |
| Nothing excluded or unreadable passes. | The transaction's DDL comes from [copies](../message-copies.md). The slot is still replaced if the triggers' guard has changed. So it is if the copies are incomplete, and the pipeline excludes anything or a trigger has seen a right missing since `restart_lsn`. A sequence holds that position, as the trigger's message may be in the lost transaction. |
| No loss is silent. | The lost DDL may have made or unpublished tables. So the shard's gap opens, and each lane is *joining*: what arrives is an event in `early`, and its gap stays open until the barrier of its next start. |
| No event has a wrong name or shape. | A row of another layout ends a lane's events, as ever. For names that have gone by now, a look ahead finds the name of the table's next change, and the mark lists those that differ. |

**Other ways to find the commit.**

| way | verdict |
|---|---|
| A search with streams: does the first commit from here fail? | Built, for after 32 failures in a row. It needs no right. But two failing commits look alike to it, so it can step over sound ones between them. Its test, with 20,000 failing commits, takes under 5 s. |
| `pg_logical_slot_peek_binary_changes` with `upto_lsn`, on a copy of the slot | Built, for where the statistics are hidden (`SlotCopies`). A query stops after the first record that ends at or beyond `upto_lsn`, so the highest one that passes is exactly `sent_lsn`. Five sound commits among ten failing ones all come, where the search with streams missed two. It takes one free slot. |
| The same on the slot itself | Built, for where no slot is free. It places the first failure above the slot's position. At a second the relay stops and names the remedy, where it used to search and could lose commits. `check` warns of that set-up. To hold a slot in reserve would take the last one from `pg_basebackup`. |
| The same on the slot itself, once the last failure's mark is confirmed | Not built. It needs no second slot, but the relay confirms a commit only when a later one is in the journal, so that a successor meets the last one again. The commit before a failure has no later one, and two failures in a row have none between them. So the tail would have to make commits up, with a transaction id that a gap's barrier goes by. A relay that only compares the log after a restart confirms nothing at all. |
| `pg_replication_slot_advance` | It needs the same place, and would give up commits that Kafka does not have yet. |

**What is left** is argued in [the limits](../limits.md#after-an-undecodable-transaction). A table that the lost transaction renames, and that later DDL gives its name back, has its events under that name throughout.

**In the simulator,** seeds from 1,000,000,000 on lose one commit in 200, marks and DDL included, unless they have secrets. Of the first 1,500, two failed.
Seed 1000000256 was the oracle's fault: a mark that the journal had, and a lost shard never met, made it think that the shard's lane had answered up to there. Seed 1000001200 has secrets, so it loses no commit. It showed [another bug](second-sight-hid-a-restore.md).

**Tests.** `UndecodableLogIT`, `LaterCommitsIT`, `MergerTest` and `UndecodedCommitsTest`.
