# A table that had just got its name, and was dropped, announced no gap

**Found by** an outside tester of clients and connectors, and an outside tester who checked a record of writers and consumers.

**Seen.** A committed insert had no event, and no report had a gap, in three cases.

1. A live table was replaced by one that failed, took a write and was dropped.
2. With the node down, a live table took the name of a dropped one, was written to and dropped.
3. With the node down, a live table got a new name, was written to and dropped.

**Cause.** A lane [retires with no gap](pending-then-dropped-had-no-gap.md) if its name has been vacant since its table left. In the first case, a refusal did not count as a sign of another table.
In the second, the rename reached only the shards of the renamed table. In the third, the name was vacant indeed. The gap was left to the new name, which the coordinator never saw.

**Fix.** A refusal is such a sign. The relay also sends DDL to the lanes of the name that it shows. And a lane notes when its table has changes under another name,
so that it announces a gap if more DDL on that table precedes its retirement. A plain rename still gives a gap only under the new name.

**Turned down.** Having the relay place each new name, so that the gap is announced under it. The log does not say whose partition a renamed table is, so it could get the wrong topic for good.
Each passing name of a swap would also get a gap from 0.

**Left.** A consumer of just the new name hears nothing in the third case. That is the known issue of a table that comes and goes before a roll call.

**Cost.** Checkpoints have one more optional field. A rename, a write and harmless DDL before the old name is retired give a gap under both names.

**The second tester's script** makes a table without the full identity, which no longer starts by itself. Its default variant was run as a copy that adds `REPLICA IDENTITY FULL`.

**Tests.** `ConsumerFactsTest`, `RouterTest`.
