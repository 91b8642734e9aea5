# One stray record in `schemas` stopped every node after an upgrade

**Found by** an outside tester of the fixes.

**Seen.** Another program had written `hello` to `schemas`, and 0.4.0 ran on with it. After the upgrade's script, which locks old nodes out, each new node exited at its start with "Unrecognized token 'hello'".

**Cause.** `Pipeline.lastShapes` came with the fix for [a column renamed during an upgrade](column-renamed-during-an-upgrade.md), and parsed every record. The fix for [stray records](stray-record-in-schemas-or-progress.md) missed it.

**Fix.** It passes over records without the header `pos`. Every other reader of `schemas` and `progress` in nodes, commands and the client already does.
The fault checker and the benchmarks' `ProgressWatch` are unchanged, as they read only pipelines of their own.

**Cost.** None.

**Test.** `StrayRecordsIT.theLastShapesAreReadPastThem`.
