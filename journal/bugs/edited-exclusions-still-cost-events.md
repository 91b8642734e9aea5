# An edit of `exclude_columns` still costs events in some cases

**Open.** Found by a developer, while fixing [the general case](excluding-a-column-loses-events.md). Each is an announced gap.

**A table with several lanes, and no key among its captured columns.** The hash of the whole image picks a row's lane. After a change of relay, one shard can have a change with the column and another the same change without it.
Each lane could then leave it to the other, and nothing would announce the loss. So these lanes stop following, as before. The relay cannot send the wider hash, which would tell of the excluded value.
`EditedExclusionsTest.soTheyDoWithNoKey` is marked as a known issue.

**A returned column is renamed before the start that brings it in.** A shape has only the names of the columns that it omits, so the lane cannot cut the column from the new definition.
`EditedExclusionsTest.norDoesARenameOfThatColumn` is marked as a known issue.

**The test bench's store** sends no selections, as its layouts are another hash. This was read from the code, and has no test.
