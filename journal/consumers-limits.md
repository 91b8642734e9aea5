# Consumers' and commands' cases that have no fix yet

Each has a marked test, unless it says otherwise.

## No fix is possible

| case | why | test |
|---|---|---|
| A sink strips the table's identifier, or merges unrelated tables by key | The source holds two rows with one key, and the sink has one slot. The topic is the same for a sink that keeps them apart, so a stop would hit every sound pipeline too. | `ConsumersLimitsTest` |
| `verify` passes rows that an earlier release doubled across a restore from a dump | In the other history the kept table is dropped, and a new one of its name gets equal rows. Both leave a retired lane with one id, a live lane with another, and the same records. There the old rows must stand, and `verify` must pass. | `SinkAuditTest.rowsThatWereDoubledAcrossARestoreFromADumpAreFound` |
| BillingMirror and a table of over 1,598 columns | PostgreSQL allows 1,600, and the mirror needs two. It stops with an error. | As below |

## Open

None of these fixes was built, for lack of time.

| case | what is left to try | test |
|---|---|---|
| Kafka is restored to before a `debezium` table was in a topic, and it moves there after `new-epoch` | A table that was never there leaves the same evidence. The source could keep each table's topics, which a restore of Kafka leaves alone. | `ForgottenTopicsIT.andOneThatMovesThereAgainOnlyAfterTheNewEpoch` |
| A stock sink skips a truncate event | Always stop for `--emptied`, which takes healing from the sinks that obey it. | `ConsumersLimitsTest` |
| A client of 0.3.0 misses a dropped table's end | Its check of a report is that of 0.6.0's client, so a higher version stops both. | `ConsumersLimitsTest` |
| Kept rows that a sibling overwrote under an earlier release | Emit them again from the topic. `upgrade` names them and asks. | None; see [the upgrade](upgrade-to-0.8.0.md) |
| `purge` of a shared topic | Copy all its tables afresh, and cut before the first copy. Kept rows would forbid it. | `OpenBugsOfOutputIT.aPartitionCanBePurgedInItsRootsTopic` |
| No command takes a table that has left the reports | A mark that brings its lane back. | `OpenBugsOfOutputIT.theRowsOfSuchATableCanBeDeletedAgain` |
| A waiting request goes with a crash and the slot, or a reader of the secret repeats it | Keep requests in the catalog, and not in an unlogged table. | `KeptRequestsIT.aRequestOutlastsACrashAndTheSlot`, `ForgeryIT.aReaderCannotRepeatAnOperatorsRequest` |
| Two lanes need over 1,598 columns between them in BillingMirror | Set the columns that do not fit aside, by their rows' fingerprints, until an exact cut. | `MirrorTableIT.twoLanesMayHaveMoreColumnsBetweenThemThanATableHolds` |
| Aborted records come again with other headers after an upgrade | Refuse an upgrade after an unclean stop. | None: it needs a release that was saved in the middle of a write. |
