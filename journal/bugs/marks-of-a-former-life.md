# A pipeline on an empty Kafka obeyed the marks of its former life

**Found by** an outside tester of the operator's tools.

**Seen.** Two shards wrote one table, so every row came twice. With fewer shards than before, every node crashed at its start.

**Cause.** The slot still held the old start marks, and their epoch was 1, as was the new one.

**Fix.** A batch says where the source's log ended when its relay began. A merger that enters an epoch goes on from there. The router drops marks for shards that do not exist.

**Cost.** A request such as `pause` that is made between a restore and the next relay is passed over too.

**Test.** `OtherHistoryTest` and `WentBackIT`.
