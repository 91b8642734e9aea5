# A scan made an index build on another table fail

**Found by** an independent tester (a model).

**Seen.** `CREATE INDEX CONCURRENTLY` on an empty table ran into its `lock_timeout` of 20 s while a keyless table was copied, and left an invalid index.

**Cause.** Such a build waits for every older snapshot in the database. The watchdog let it, as no writer was held up.

**Fix.** The watchdog ends a read for which a build has waited half a second. Another session's `lock_timeout` cannot be seen, so a patient build is treated alike.

| option | why not |
|---|---|
| End reads at once | Most reads of a range end sooner by themselves. |
| Hand the snapshot to new transactions, which the build does not wait for | Each reader would need a second connection, and could do so only between pieces. Not tried. |

**Cost.** A scan with a shared snapshot starts over at such a build. [The next one](index-builds-kept-a-scan-from-ending.md) lets later builds pass. Reads on a standby are not concerned.

**Test.** `GivingWayIT.everyPartOfAScanGivesWayToAnIndexBuildBeforeItsTimeIsUp`. `aScanGoesOnWhileOnlyMaintenanceWaitsForIt` demanded the old behaviour, and became `aScanGoesOnWhileNobodyWaitsForIt`.
