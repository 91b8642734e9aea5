# Harmless DDL during an upgrade fails a table with excluded columns (open)

**Found by** an outside tester of the fixes.

**Seen.** In the stop for the upgrade from 0.4.0, partitions were attached or detached, and a table's column grants were repeated. Each failed with "the column id may be an excluded one".

**Cause.** [The fix for a swap of names](column-renamed-during-an-upgrade.md) suspects a captured column if its catalog row and an excluded one's were both written in that stop. These commands write those rows too.

**Turned down.** No change was built, as each of these would bring the leak back:

- Passing over tables all of whose rows have one writer, or columns with a grant. A migration can swap two names and then attach, detach or grant, and a row shows only its last writer.
- Going by the order of columns. `id, pan, note` is also what a swap makes of `id, note, pan`, and 0.4.0 did not record where the excluded column stood.

**Test.** `ColumnLookupIT.aGrantAloneAltersNoColumn`, which is marked.
