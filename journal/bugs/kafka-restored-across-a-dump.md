# Ids and an epoch were used again after Kafka was restored to before a dump

**Found by** an outside tester of the operator's tools.

**Seen.** The source was moved by a dump, and Kafka was later restored from an older backup. `seq` did not jump, 51 ids got other content, and epoch 2 was used twice.

**Cause.** A merger knew of a restored Kafka only by comparing the slot's position with its own, and the two were of different histories.

**Fix.** [The source keeps the catalog's reach](lost-kafka-lost-the-exclusions.md), which includes the epoch. So the catalog is found lost, and is rebuilt with a higher one. If the source knows a later history than a shard's last batch, the relay's first batch then tells that shard that journal is lost.

**Failed attempts.** Letting the merger infer it from a rebuilt catalog and a new history, or a skipped one. For both, the simulator showed a needless jump when the catalog was lost just as the source was restored.

**Turned down.** Taking any unknown history that has been relayed for proof. A move back to the former server looks the same, and it would not say which epochs have been used.

**Cost.** If the catalog is lost between the start of an epoch and its first batch, `seq` jumps without need. After a loss of all of Kafka, the first epoch is no longer 1.

**Test.** `KafkaGoesBackIT.neitherSeqsNorTheEpochOfAHistoryThatKafkaHasForgottenAreUsedAgain`.
