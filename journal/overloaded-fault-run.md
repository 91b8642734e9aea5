# Fault tests on an overloaded machine

## The problem
The long fault tests were run once with four at a time in each fork (`dc41e95`), which took 32 cores to a load
average of 340. Six of 48 failed, and a milder repeat (`e7b3d41`) added a seventh. Overload may cost time but never
an answer, so each was read.

| test | what happened | cause | outcome |
|---|---|---|---|
| Mergers down for ten times the retention, PostgreSQL | **Consumers were not told of some gaps.** | The starved relay lost its slot seven times, and between two reports each gap replaced the one before. | A report's gap covers all since the last report. |
| Three brokers frozen in turn, the store | Progress seemed to claim a position before three tables' records below it. | Most likely a skip in `progress`; see below. | `efb875a` |
| The same, in the repeat | A woken broker did not get back in sync. | Most likely [a trim inside a batch](deposed-leaders.md#a-trim-inside-a-batch). | `7f1849f` |
| A merger's disk is full, the store | The shard was on the full node when the test looked. | Most likely this: a node got its shards back after a minute, full or not, and a slow failure never counted as a repeated one. | `e84716b`: one failure moves the work, until a trial spill succeeds. |
| The same on PostgreSQL; 32 MiB rows as `debezium`; three brokers frozen, PostgreSQL | Not done in time, or a broker did not start. | The load. | Passed in the repeat at that load. |

## The claim that came too early
`progress` keeps a few seconds of reports, and a consumer can wait on a frozen broker for longer. It then goes on
from the oldest report, which may be a partial one, and takes its position for that of lanes whose changes it missed.
The checker guarded against that only at its start. We took it for the checker's fault alone, but nodes and commands
read `progress` the same way. All now wait for a full report after a skip (`ProgressSkipIT`).

The failed run kept no record of a skip. The checker now counts them, and found 5 to 7 in each of the four runs of that test that were looked at,
with no finding. So skips do happen there, and nothing else has shown up.

## Repeats
The long suite passed 41 of 41 on `d8b84fc` with the trim's fix, on 16 cores at a load average of 57 to 226, and again
on `e5c3e62` and `41eaadf`. The six cases above were also starved on purpose, at `7734193`:

| cores | threads ready to run, for each core | result |
|---|---|---|
| 8 | 3 to 20, mostly about 10 as at first | All six passed. |
| 4 | mostly 50 to 90 | The two of a full disk passed. Four failed before their fault was inflicted: three copies were too slow for the 3 minutes that a test waits, and a node that was starting gave up on Kafka. None reported a wrong row. |

## A table that went live on full disks
On separate machines, every spill disk was filled while a tie of 900,000 rows was copied. Reads failed to spill, and yet
the table went live. That looks like a swallowed error, but `verify` found it exact.

A table that is mostly one tie is read by a scan, whose runs go to Kafka. Only a piece that outgrows its slot's memory needs the disk,
and a slot's share grows when its node has fewer slots. We repeated it on the store, with three nodes of 256 MB:

| padding in each row, bytes | failed spills | outcome |
|---|---|---|
| 60 | 0 | live and exact |
| 130 | 9 | live and exact |
| 170 | 17, the last 2 s after the throttle had cut the slots | live and exact |
| 250 | 636 | still copying when stopped, after about 90 s |
