# A lost catalog hid a restore of Kafka from `debezium` sinks

**Found by** the simulator, once it restored Kafka under `debezium` tables: 7 of 8,000 seeds with `-Dfaults=RESTORE_KAFKA`.

**Seen.** Kafka was restored, and lost its catalog before any merger had met the hole in the journal. `new-epoch` asked nothing.
It deleted the keys that the restored topics showed, so a sink kept any row that only the lost records had brought.

**Cause.** The command asked about Kafka only if the source had restarted too. It reasoned that a slot shows a restore.
But only a running merger compares the two, and any earlier stop keeps it from that.

**Fix.** It asks whenever a broker may have restarted since the last merged batch. That costs one more flag after a stop that coincides with a broker's restart.
We did not have the command compare the slot itself, as that would be a second copy of the relay's rules.

**Test.** `LateCommandsTest.aRestarterWaitsIfNothingVouchesForKafkaAndSinksGoByKey`, with no restart of the source.
