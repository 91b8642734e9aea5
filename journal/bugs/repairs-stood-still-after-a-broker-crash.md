# Two repairs stood still after a broker's crash

**Found by** `ShortTrialIT`, in full runs at e5089768 and ade9731f, with a load of 130 to 150 on 32 cores. **It is open.**

**Seen.** The repair of `ties` began, and the broker crashed some seconds later. Four minutes after the storm that followed, `ties` and `emptied` still showed 0%, with no share scanned.
Both are `debezium` tables of one shard. Every other table was live within about half a minute, also one with a lane in that shard. No node logged anything about the two.

**Cause.** Not known. A shard has one scan at a time, so `emptied` probably only waited for `ties`. That looks like a stall, and not like a lack of cores.
Five runs by themselves passed, four of them on three or four cores. In the two that we looked into, `ties` was past its scan.
A sixth, on two busy cores, also showed both at 0% after the storm, but `ties` reached 18% three minutes later, while the other repairs crawled too. A full run at 141e7441 passed it, with the two tables in different shards.
We have not shown whether 07f37349 has it too. Since then, scans renew their snapshots, and records and reports are read back by other code.

**Next.** Crash the broker while that scan is queued or being announced, and dump the planner's tasks.
