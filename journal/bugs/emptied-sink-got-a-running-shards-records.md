# An emptied sink got the records of a shard that still ran

**Found by** an independent tester (a model), who followed the command's steps after a power loss.

**Seen.** One of two shards had stopped. The operator emptied the sink of a keyless `debezium` table, and ran `new-epoch --kafka-restored --emptied`. What the other shard had emitted in between stayed in the sink, beside the new copy.

**Cause.** An emptied sink of a table with no key gets no deletes, and nothing had stopped the other shard before the emptying.

**Fix.** With `--kafka-restored --yes`, the command halts and fences every shard if a running one has such a table, and then asks for the sinks to be emptied. It does not accept `--emptied` before that.

**Cost.** Such a pipeline needs the command twice, even if its nodes are down, and stands still in between.

**Test.** `PowerLossIT.everyShardStopsBeforeTheSinkOfATableWithNoKeyIsEmptied`.
