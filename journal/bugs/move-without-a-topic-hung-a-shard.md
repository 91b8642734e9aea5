# A table that moved before it had a topic hung its shard

**Found by** an independent tester (a model).

**Seen.** After `new-epoch`, a table that had never had a topic was attached. Its shard started over every 30 s, and its other tables had no output.

**Cause.** The old lane owed a truncate to a topic that did not exist. A shard makes the missing topics of the lanes that it writes to, but the new lane had taken the old one's place in that list.

**Fix.** `KafkaOutput` lists them by placement.

**Cost.** None.

**Test.** `OutputIT.theMissingTopicOfAPlacementThatItsTableIsLeavingDoesNotStopItsShard`.
