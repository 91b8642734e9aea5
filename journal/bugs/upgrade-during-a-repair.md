# An upgrade from 0.3.0 during a repair cost the whole shard a gap

**Found by** an outside tester of restores and upgrades.

**Seen.** 0.3.0 was stopped while a keyed `debezium` table was being repaired. 0.4.0 reported a lost journal, truncated every `json` table of the shard, and failed the `debezium` ones.

**Cause.** A successor replays from the checkpoint to the last commit, and compares its count of records. 0.4.0 makes one update where 0.3.0 made a delete and a read, so the count differed.

**Fix.** The version of the last commit's place says which release wrote it. Up to that commit, a repair is replayed as that release merged it.

**Not done.** A replay that differs for any other reason still costs every table of the shard, as the commit holds one count for them all. So a change to the merge must leave what older marks mean as it is.

**Cost.** None.

**Test.** `UnpairedRepairTest`.
