# A compacted table went live after a loss, while consumers held deleted rows

**Found by** an outside tester, whose script was not kept. The trigger below was found again by reading the code, and repeated on real processes.

**Seen.** A row of a compacted `debezium` table was inserted and consumed. It was then deleted at the source, and Kafka was restored to before the insert. The table was repaired and ended `live`, though its topic no longer showed the row that the consumer had got.

**Cause.** After a loss, `seq` jumps. In other topics the reader of a repair stops at that jump, and the table fails. In a compacted one holes are usual, so only the digest was compared.
It agrees if the checkpoint has gone back with the topic, or if the lost changes cancel out, as an insert and its delete do.

**Fix.** A lane with no `truncate` saves where its `seq` jumped to. While that is at or above its `first_seq`, a compacted lane that would read its output back fails instead, and asks for `resnapshot --fresh`. That also holds if `compact` is set only after the loss. Repairs for any other cause are as before.

**Turned down.** A stricter reading of the topic. No record is left of such a key, and expired tombstones can leave a hole as wide as a jump.

**Limit.** No delete can be made for a key that neither the topic nor the source has. Consumers must drop it by `fresh_seq`.

**Cost.** A compacted table now needs an operator after every loss in Kafka, as other `debezium` tables do, even where its repair would have been right. After a refused record, only `--fresh` gets it going. Checkpoints have one more field.

**Test.** `CompactedLossTest`, and `KafkaGoesBackIT.aCompactedTableWhoseConsumersHoldADeletedRowDoesNotGoLive`.
