# The client reported losses that were none, and hid a gap

**Found by** an outside tester of the clients: the first two on real processes, and the third by reading the code.

| seen | cause | fix |
|---|---|---|
| `MissingRecordsException` just after a restore brought back a dropped table in a shared topic | The epoch's first report lacked the forgotten lane, so its former history seemed to lie beyond the cut, and blocked the partition. | The lane's `last_report` of each earlier epoch says where that history ends. |
| The same from `eventsFromNow()`, when an idle table's `seq` jumped | Its expired records stayed in doubt until the lane had a new one. | A report that is fetched after the trim, and names no further record, ends the doubt. |
| After a restore, `gapPos` hid new gaps. | It kept the higher position of a jump in the former history. | A jump's position is lowered to the cut's. |

**Turned down.** Comparing the records' `epoch` headers. Those that 0.4.0 wrote have none.

**Cost.** One more request to Kafka after a trim or a new epoch.

**Tests.** `SeemingLossTest`, `EventsTest`.
