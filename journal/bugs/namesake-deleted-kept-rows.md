# A namesake deleted the kept rows of a `debezium` table that had failed

**Found by** an outside tester who checked a record of writers and consumers.

**Cause.** Only a lane that was following its table heard of the drop, and so stopped counting the kept rows. A failed one did not, and the next table of its name was repaired against them.

**Fix.** A failed or pending lane hears of its table's drop too.

**Still open.** If the drop lies in a gap, nothing tells it from a swap or a restore, after which a repair is right.

**Cost.** None.

**Test.** `ConsumerFactsTest.aFailedDebeziumTableThatIsDroppedKeepsItsRowsFromItsNamesake`, and `KeptRowsTest` for what is open.
