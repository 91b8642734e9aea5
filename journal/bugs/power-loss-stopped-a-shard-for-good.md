# A power loss stopped a shard or its consumers for good

**Found by** an independent tester (a model), who cut the ends off the brokers' files.

**Seen.** After a takeover within the lost seconds, every owner and `new-epoch` failed with `CONCURRENT_TRANSACTIONS` or "another node has written". The failed command left the whole pipeline halted.
In other runs the table was live while no `read_committed` consumer got a record, even after `new-epoch`.

**Cause.** The fence believed the coordinator, whose log had gone back. It looked only at the producer id and the epochs that the coordinator named.

**Fix.** A takeover goes by the partitions. [The design](../power-losses.md) has the rules and their cost. `new-epoch` fences every shard once before it halts a pipeline that has running ones.

**Tests.** `LostTransactionLogIT` and `FailedNewEpochTest`.
