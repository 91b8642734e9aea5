# A record could come again with other flags after Kafka was restored

**Found by** the simulator, in one seed of 20,000.

**Seen.** Kafka was restored to a moment inside a transaction, and the catalog was then lost. A record that had been emitted without `last` came again with it.

**Cause.** The merger heard of the new epoch first, which ended the open transaction, and only then of the batches that it lacked.

**Fix.** It hears of the loss first, and drops the record that it holds back.

**Cost.** None.

**Test.** `OtherHistoryTest.norIfTheCatalogWasLostToo`.
