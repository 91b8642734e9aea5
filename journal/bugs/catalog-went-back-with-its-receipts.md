# Tables were placed again after the catalog and its receipts had gone back together

**Found by** a developer, as what [the receipts](catalog-went-back-in-time.md) left open.

**Seen** in a test on a real broker, whose two partitions were replaced by older copies. A table that had been live was placed in another shard.

**Cause.** Only the receipts could show a lost placement.

**Fix.** Before a process first places a table, and again whenever it has had to read the catalog anew, it searches the journal, `progress` and the last reports in `schemas`.
If they name a table that the catalog lacks, it leaves a receipt that no record matches, and the catalog is rebuilt as after any other loss.

**Turned down.** Raising the catalog's reach with each placement. The relay would need a connection for every new table, and would confirm nothing while the source has none to spare.

**Cost.** That search reads the three topics whole, once in a process's life. If a shard is far behind, the new table waits for it, and so does the relay if it meets the table first.

**Test.** `CatalogGoesBackIT.aCatalogThatHasLostItsEndAndItsReceiptsPlacesNoTableUntilItIsRebuilt`, `TopicsIT.aCatalogThatLacksATableWhichTheJournalStartsIsLost`.
