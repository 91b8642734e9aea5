# Parked events were thrown away when their topic was made again

**Found by** an independent tester (a model), from a seed of the simulator.

**Seen.** An events topic refused a record, and an operator deleted it so that it would be made with other settings. Three events were whole in `_parked`, but the new topic had only a gap record.

**Cause.** A takeover gave up every backlog whose partition had lost records, as a fresh copy does not need it. No copy brings events back.

**Fix.** The backlog of an events topic that was made again is kept. It begins the new topic, and the gap record follows it.

| option | why not |
|---|---|
| The gap record first | It needs a `seq` below the backlog's, which a consumer may have had with other content. |
| New `seq`s for the backlog | They are inside the encoded records, and `schemas` refers to them. |
| Keep it also where a partition has lost only its tail | A `seq` would then jump within a topic before any gap record. Those events are still given up, in the gap. |

**Test.** `EventsTopicIT.fromALaterConfigThroughRefusalDeletionPurgeAndDestroy`.
