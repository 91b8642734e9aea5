# The outside check of 0.6.0

A tester, a model that wrote none of the code, recorded what writers sent and consumers got while nodes, brokers and the source failed, and checked that against each promise.
The rigs have 3 nodes, 3 brokers, and 120 to 150 transactions a second. They record a `read_committed`, a `read_uncommitted` and a late consumer. The truth is a second replication slot,
with a dump inside each DDL. The judges share no code with Tidemark, and caught every fault that was planted in their records. [The older scripts](outside-scripts.md) have their own page.

The machine was shared, with a load of 15 to 290 on 32 cores. So times here are upper bounds.

## The promises

| promise of the brief or [the manual](../docs/guarantees.md) | how it is checked |
|---|---|
| P1: a live table equals the source at each position. In a copy a count is zero or the source's, and never negative. | At every position and `exact` record, for each lane |
| P2: no saved change is lost. Each is one event, in new and swapped tables from the first row. | Each half of each change in the log, and the writers' record against the log |
| A gap only where the source has discarded the log | Any other gap fails, even an empty one. |
| P3: stable ids, log order, once for `read_committed`, and identical resends | Every record of the three consumers |
| P4: no writer waits a second, and at most `max_connections` | Sampled five to ten times a second |
| P5: under 5 s while healthy | From each commit to its arrival, but for a fault and the 10 s after it. The year's rig, with its large transactions, allows 20 s. |
| `progress` has the true `seq`, `rows` and `digest`. | Every report of a live lane |
| A healed fault needs no operator. | No command is run for one. |
| A restore stops the pipeline, says so, and is exact after one command. | A cold backup is put back under running nodes, with a node killed before and after `new-epoch`. |
| A refused record is parked. Kept rows stay. A sink by key ends equal. | The topic's limit is lowered for a while. Each topic is replayed by offset and key. |

## The runs

"Changes" has partition trees in `{root}` topics, tables of three lanes, and swaps. "Year" has migrations, maintenance and switchovers. Both have default settings, but for formats, topics, `partitions` and `on_drop`.
"History" has overlapping faults, `arrow` and tiny chunks.

| commit | rig and seed | faults | migrations | records | result |
|---|---|---|---|---|---|
| 8dcb411c | Year 7101, 7102, 7103 | 32 | 172 | 1,158,563 | Held; lag away from faults at most 1.6 s |
| 8dcb411c | The ordinary migrations | 0 | 62 | 118,209 | Held, with [two excused gaps](outside-scripts.md#the-years-checker) |
| 8dcb411c | History 1 | 22 | 0 | | Held |
| 8dcb411c | Changes, six runs, most aimed at brokers | 67 | 381 | 1,191,433 | **All failed:** finds 1 to 3, and the kept rows of a detached partition |
| 265663c5 | History 7203, with dropped slots | 18 | 0 | | **Stuck:** find 4 |
| 28228886 | The same, with the command run twice | 18 | 0 | 110,968 | Held |
| 713e3970 | The brief's tables: 200,000 identical rows, and 3 million of one value in four lanes. Reads were capped. | 3 | 0 | 3,248,147 | P1 to P4 held |
| 88103013 | Changes 7111, with nine pauses of a broker | 9 | 72 | 204,595 | Held |
| 141d5591 | Changes 7300 (brokers, source) and 7301 (nodes, a restore) and Year 7302, started at once | 17 | 83 | 428,975 | **P5 failed** in both of Changes. All else held. |
| 141d5591 | The same two of Changes, started 25 s apart | 11 | 57 | 252,795 | Held; lag away from faults at most 2.8 s |
| 141d5591 | History 7203, with the command run once | 18 | 0 | 115,617 | Held |

**P5 at 141d5591.** Lag reached 16.0 and 6.7 s with no fault. Both were in the first copy and began within two seconds of each other, as five rigs started at a load of 60, and one node fell silent.
That and the second run point to a starved machine, but do not prove it. It needs a run on a quiet one. In the first run a killed broker also cost 30 s, and 11 s in the second.

Two attempts to run several rigs at once timed out, at 265663c5 and 88103013. In the first, parked records were stuck by find 2. In the second the load was 290, a rig took 120 s to start,
and three partitions were still moving after 100 s.

## Finds

1. **After a topic had refused a record as too large, it got a record or two in each request for good.** The merger remembered the refused size. So its shard's other tables lagged by 38 s, with no fault and nothing in the log.
   On its own, a later commit of 2,000 rows took 12 s, and 0.5 s in the control. Fixed in 1fa74ee4, after which it took 1.6 s.
2. **Parked records followed over two minutes after their topic was mended.** The rest after a refusal was ten times as long as the try, and a try can wait for a frozen broker. Since ecda106e it goes by bytes.
3. **A table that took a name and left it within seconds got a gap, though no event was missing.** That happened six times in four runs, mostly while a broker's fault held the coordinator up. The seed that showed three passes at 88103013. The cause was not proved.
4. **`new-epoch --accept-gap` exited 0 and the pipeline stopped again,** if the source had restarted once more during the stop. Fixed in 6b4f497a.

Reading also showed that `_parked` could be [trimmed inside a batch](deposed-leaders.md#a-trim-inside-a-batch). That was not seen to happen, and was changed in ecda106e.

### The lag after a broker's pause

An earlier run had 8 to 15 s of lag for a minute after one pause, and replicas that were out of sync for 120 s. Its logs were not kept.

- **The lag was most likely find 1.** In that run's plan, a topic refuses records just before the pause. Ten refusals with a pause each gave lasting lag again, and a refusal with no pause was enough.
- **The replicas are not explained.** After each of 46 more pauses, all were in sync within seconds. The trim of `_parked` could do it, and would fit that plan.
- *A wrong guess* was the followers' "marked as failed". They logged it 163 times in one run, and recovered.

Most pauses cost up to about 14 s, as [Faults](../docs/faults.md) says. Some that came within seconds of another fault cost 20 s, and 30 s at the highest load.

## Not tried

Losses in Kafka and `on_lost_history = "restart"` under recorded load, log expiry, an unplanned failover, power loss, compaction, a stock sink, the store, and the brief's rate or number of tables.

## Earlier checks

Two testers tried the first version of the redesign (f7f54bb1 to e310445d), and found these wrong rows. `verify` exited 0 on those of the first seven that it was run on. [Keyed sinks](keyed-sinks.md) and [families](families.md) have the fixes.
All but the last need keyed `debezium` tables, and most a `{root}` topic.

| | steps | what a sink by key got |
|---|---|---|
| 1 | Under 0.5.0, detach a partition and give its keys to a new one. Upgrade. | The old one's deletes took the new one's rows. |
| 2 | Upgrade partitions whose primary keys are their own. | One's delete took another's row. |
| 3 | Detach a partition whose topic a pattern gives, reuse a key, and drop it. | The same |
| 4 | Lose the checkpoints, and detach, attach or drop a partition before `new-epoch`. | Its rows stayed. |
| 5 | The same with a new primary key | Every old key stayed. |
| 6 | The same with a drop, and a namesake afterwards | Old rows beside the new |
| 7 | Attach a partition, restore the source, and run `new-epoch`. | 329 undone rows stayed. |
| 8 | Under `on_drop = "keep"`, detach a partition and empty it at once. | None of 50 kept rows was left, in three cases of four. |

Much held then: 16 kinds of partition migration and 197 random ones, parking in 26 tables, rows over 32 MiB, eight ways to make a table, the upgrade of 200 tables from 0.5.0 otherwise,
and the rest of four recorded runs with 62 faults, two restores and 1.2 million records.

## The main job

`./tidemark trial --rate 15000 --control-seconds 20` (4,003 tables, 5.3 million rows) on a virtual machine of 32 cores, with the commits in turns. All six runs were exact.
Every table was live after 121, 64 and 67 s with 0.5.0, and after 79, 71 and 70 s with 51489502. The first run of each waited for the host's CPUs. A slowdown of about 6% is neither shown nor ruled out.

## After the last fix

At e2a04ded, on an otherwise idle machine, every promise held in three runs at once (seeds 8201 to 8203), with 21 faults, 96 migrations and jobs, and 433,630 records.
Away from faults, lag was at most 1.5 s. `trial --rate 15000` was exact after 102 s, with a worst lag of 9.5 s during its copy.
