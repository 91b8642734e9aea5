# A crash of the source took back a first gate, and with it what that gate had inherited

**Found by** the simulator, in seed 92272.

**Seen.** After a restore and a new epoch, a table took over its earlier gate. The source crashed before any shard had that transaction. The table's next gate allowed two renamed secrets, and they were journaled.

**Cause.** A relay drops the steps of an earlier run of the source that no journal has, as the log will make them again. But a first gate also rests on an earlier epoch's record or on a first start's sight,
and storing it removes those. The table then had a route and no record, so it passed for one that the config was written for.

**Fix.** A first gate is dropped only if the table's rows were passing whole, or if the log shows its birth and it took nothing over. The step before it records that. Any other stays, shut, and the next edit compares its ids.

| turned down | why |
|---|---|
| Shut every such gate | A table that is made just before a crash would lose events. |
| Put it back as a sight | A sight denies nothing, so a pipeline with no list would pass for one with no exclusions. |

**Cost.** One optional field. While such a gate is shut, a new table with no section waits, as after a gap.

**Test.** `UnjournaledGatesTest`.
