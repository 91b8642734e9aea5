# A namesake deleted the kept rows of a `debezium` table that had failed

**Found by** an outside tester who checked a record of writers and consumers.

**Cause.** Only a lane that was following its table heard of the drop, and so stopped counting the kept rows. A failed one did not, and the next table of its name was repaired against them.

**Tried and failed.** Passing the drop on to failed lanes. It passed a scripted test but not the tester's script, as a table that has lost its identity is not published, and its drop is not logged.

**Fix.** The start mark says whether the lane's relation is gone, and a failed or retired lane then stops counting its kept rows. A table that is replaced between the coordinator's list and its description waits for the next list; without that, the script failed in one run of two.

**What that missed.** An outside tester of the fix ran `resnapshot` before the namesake's start, which made the lane `pending`. So does a gap. Now any lane stops counting its kept rows,
unless it has [seen a rename](swap-of-a-kept-table-passes-for-a-drop.md). In other formats a namesake that came within seconds was also repaired against them, and now begins with a `truncate`.

**Cost.** A swap whose rename is not logged, and whose old table is dropped, gives a fresh copy and no repair.

**Test.** `ConsumerFactsTest.aFailedDebeziumTableThatIsDroppedKeepsItsRowsFromItsNamesake` and the one after it, and `KeptRowsTest`.
