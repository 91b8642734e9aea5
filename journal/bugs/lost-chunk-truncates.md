# A lost staged chunk cost a truncate

**Found by** a review of the manual against the brief, and shown by an outside tester who checked a record of writers and consumers.

**Seen.** Nodes were killed in a copy and `_staging` was emptied. The table got a gap, a `truncate` and a new copy, though the source still had the rows.

**Cause.** A merger that could not fetch a chunk did not know whether its predecessor had emitted it. A replay up to the last commit also needed the chunks since the last saved state.

**Fix.** It has three parts.

- Each commit that has a chunk saves the state.
- A chunk is passed over, and so read again, if no earlier owner can have stored a record from its position on. That holds beyond the journal's end at the takeover, and above the last aborted record that the takeover finds.
  A commit's place says whether its owner had caught up, as older aborted records may otherwise lie before the saved offsets. A new owner drops the chunks that its node has in memory, so what one owner found lost is lost for the next.
- Otherwise the chunk is made again from its aborted records, less the window's unseen changes, and used only if it has the high mark's hash.

**Failed attempt.** With the first two parts alone, the tester's script still failed in 5 of 8 runs, as a copying merger nearly always has a chunk in an open transaction. With the third it passed 6 of 6.

**Turned down.** Taking the aborted rows as the chunk without the hash. A lane that fails inside a chunk also ends it with `last`, and the rest would be missing from an `exact` table.

**Cost.** A checkpoint with each commit during a copy, where it was about two a second. Three runs each of `tidemark bench copy rows=5000000` on 32 cores gave 427,000 to 626,000 rows a second before and 535,000 to 556,000 after.
In `lag-during-copy rows=5000000 rate=20000`, with 4,000 tables, p99 was 1.3 to 1.7 s before and 1.4 to 1.6 s after. A takeover asks for the journal's end. A table with several lanes is repaired whole. A late mark of a lost chunk can still have new chunks trimmed, which are then read again too.

**Test.** `LostChunkTest`, `AbortedRowsIT`, and the planted shortcut `PASS_OVER_A_CHUNK_THAT_WAS_SENT`. The simulator's partitions now keep aborted records.

**Still open.** The owner died with only a part of the chunk stored, which is likely with chunks of the default size, and the chunk is lost too. Those records must come again alike, so the last of them cannot say `last`.
The rows that should follow at that position are in no topic, and the source has moved on. Only a made-up record could end the position, such as the delete of a row that a repair then brings back. That was not built.
The `truncate` also remains where the takeover cannot tell what was sent: after plain batches, after a commit by 0.4.0, or once aborted records have been deleted. Lost `_windows` costs one as before.
`LostChunkTest.oneThatWasSentInPartIsReadAgainToo` is expected to fail.
