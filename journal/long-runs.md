# The long fault suite and the long trials

## The problem
The 31 [long trials](acceptance-trials.md) had never passed whole. We ran them with the 20 fault tests that only `-Plong` adds, each in a JVM of its own.
No limit, timing, workload or seed was changed.

## Results
**All 20 fault tests passed. Of the trials, 23 passed in the end, one failed, and seven were not run, for lack of cores.** They ran on two commits, so neither suite has passed whole on one.
No run that was judged had a wrong row, or a lost or repeated event.

| commit | cores | fault tests | trials, at their first run |
|---|---|---|---|
| 163ee8ba | 14 to 18, for two to five tests | 9 of 9 | 18 of 20: storms 1 and 5 failed |
| 1da90dee | 14 for four tests, then 8 for three | 11 of 11 | 3 of 4: storm 11 failed |

A number is a trial's row in `LongTrialsIT`. Each correction of a test below also applied to the runs that began after it.

- **On 1da90dee:** `withEverydayFaults` 5, `withStorms` 10 to 12, `OutagesIT` and `LostHistoryIT` on PostgreSQL, and `NodeFaultsIT` for every role but the relay.
- **Not run:** `withEverydayFaults` 6 to 8, `withLostTopics` 2, `withAMeddlingAdministrator` 3, `withBulkyTables` 3 and `withAStandby` 3.

| storm | its runs, in order |
|---|---|
| 1 | On 163ee8ba, a vacant name's gap. On 1da90dee it passed. |
| 5 | On 163ee8ba, a stop, and then a vacant name's gap. On 1da90dee, a time-out, and then it passed. |
| 11 | On 1da90dee, a blank start. It was not repeated. |

## The failures

### A stop
A storm dropped the slot and crashed PostgreSQL while no node ran. That looks like a restored backup, so the pipeline stopped, as [the fault model](../docs/guarantees.md#the-fault-model) says.
The trial still expected it to heal. Since f6e83ae2 it demands the stop, runs `new-epoch --accept-gap`, and judges the output as before.

### A vacant name's gap
A swap passes through a third name, whose retired lane stays in the reports. Lost log gives that lane a gap too, but the trial had declared the loss only for its ten tables. 50d72772 declares it for that name.

The gap is wider than the loss: it began at position 65 million, where the log lacked only 108 to 111 million. It reaches back to the name's last use,
as a retired lane does not know whether its table has gone or is only excluded. That hides no change. We did not narrow it, and the trial's excuse allows it.

### A blank start
The checker took each report whose `ts` is 0, after a shard's first, for the sign of a lost topic. But a new shard can report more than once before its first commit.
The failed run kept no reports, so this cause is inferred. Checkpoints save `ts`, and a trace showed such repeats in three later tests on the store.
Since 4426bd56 the rule applies once a shard has reported a commit.

### A time-out
After 240 s, a repair of all tables in chunks of 4 KB stood at 11%. To fit more tests in, we had left this trial on three brokers about 2.7 cores, where it needs eight.
Its sampled readers were in a fold's fetches from `_runs`, as in [earlier time-outs](outside-check.md#the-time-outs). Slowness also feeds itself, as the writers keep growing the tables.

To tell starvation from a slower service, we ran the same commit alone on eight cores. It passed, so 1da90dee is not the cause.

| commit | cores | that storm and its repair | the trial |
|---|---|---|---|
| 163ee8ba | 14, shared with up to three trials | 192 s | 867 s |
| 1da90dee | 14, shared with three tests | timed out | failed after 1,431 s |
| 1da90dee | 8, alone | 67 s | 504 s |

## Slow recoveries
The fault tests print their times and do not assert them. On these shared cores, a killed broker of three cost 11 to 18 s, and five of six frozen ones 10 to 14 s.
**The sixth cost 38 s,** on 163ee8ba and the store. That test passed and kept no logs, so the cause is unknown.

## What a whole run needs
A trial took 7 to 11 minutes on about four cores, and 11 to 16 on fewer. A fault test took 1 to 7. We had planned on six minutes a trial, which was wrong.
Allow about 1,500 core-minutes, and give a trial on three brokers its eight cores.

## A part of them on 07f37349
We ran 19 of the 68 long tests, three to five at a time on 12 cores, and **all 19 passed.** The other 49 were not run, for lack of cores.

- **Long trials:** `withStorms` 1 to 4, `withEverydayFaults` 1 and 2, and the first of `withLostTopics`, `withAMeddlingAdministrator`, `withBulkyTables` and `withAStandby`.
- **Others:** the first two migration trials, and the long cases of `SlowTransactionIT`, `DivergedReplicaIT`, `FullDiskIT`, `GiantShardTest`, `ChunkCopiesIT`, `SilentBrokerIT` and `SourceFailoverIT`.
