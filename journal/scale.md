# Running on separate machines

[Sizing](../docs/sizing.md) and [Faults](silent-broker.md#separate-machines) have the figures. This is
what the machines showed that one machine had not.

## Checking more than the disks hold
Machines had 24 GB free, so neither a source nor an output of terabytes fits. The checker's digest
mode reads every table once more, in one process, and `verify` needs the output kept. `audit` works
out what the source must hold from the generator and the log, sums the output as it comes, and deletes
it. Its parts meet through the store's log, which they read anyway; the alternative was to gather a
file from each machine by hand. It checks order and final sums, not every position, and it
shares the row generator with the store.

## A fixed number of chunks in flight
With readers far quicker than the replicated brokers, the copy caused 14 s of lag with 16 MB chunks and 6 s with 4 MB chunks
(9e7d753, six machines, a cap of about 100 tasks for each table). Live changes wait behind whatever is staged,
and the cap bounded that in chunks, not in time. A lower cap would have slowed a copy from a slow source.

`planner.Pace` now follows how long a finished chunk waits for the mergers. On the same machines, with
8 MB chunks, the rate was 217 MB/s against 220 to 250, and the worst shard's lag averaged 2.2 s.

The first thresholds were wrong for lanes, whose wait includes the slowest lane's commit and report. One table
on eight machines:

| allowance for lanes | 4 lanes: MB/s, mean lag | 8 lanes |
|---|---|---|
| none | 101, 1.2 s | 128, 1.1 s |
| 1.2 s | 136, 2.6 s | 161, 6.3 s |

With an allowance of 0.6 s, one table gave 46, 100, 136 and 161 MB/s on 1, 2, 4 and 8 lanes, and lanes seemed not to
scale. Those eight machines gave no more for many tables, so the test could not have shown it.

## Steering by the lag that is added
We suspected the planner's one thread, the marks that every lane gets, and staging. A wall-clock profile of one table with
ten lanes (five 8-core machines, 143 MB/s) cleared all three: readers were idle 80% of the time, and mergers waited for the journal 88%.
The senders were never idle, and spent about half of their time on a transaction's round trips. The copy was short of chunks in flight.

A fixed threshold cannot suit both one machine, where an unqueued chunk takes 0.1 s, and replicated lanes, where it takes 0.4 s
and more. `Pace` now learns that time, and aims at it plus `copy.added_lag_ms`. It also counts until the commit, as the sender's queue is lag too.

| one table, ten lanes, five machines | MB/s | the worst shard's lag |
|---|---|---|
| Fixed thresholds (1f0da5d) | 157 | 1.8 s |
| 0.4 s added | 143 | 1.1 s |
| 80 chunks always allowed, and eight staging writes from each node | 209, 195 | 3.2, 3.1 s |
| The same, with eight replica fetchers in place of two | 188 | 3.0 s |

So the new rule is no faster at the same lag. It holds the lag where it is asked to, and lets an operator buy rate with it. With 2 s,
one table of 42 lanes gave 872 MB/s on 21 machines. With chunks of 32 MB and cold brokers it gave 369: so few chunks finish that the allowance grows slowly.

On one machine, with 16 cores and a load average of 74 to 94, the default copied 8 million rows in 6.6 to 7.2 s. With no steering at all
it took 6.9 to 7.6 s, and the neighbours' median lag was 411 to 460 ms in place of 360 to 391. There the cap on tasks does most of the work.

The first version took the shortest wait ever seen as the unqueued time, and kept the cap of two tasks for each slot although
they now counted until their commit. On one machine it copied in 5.5 to 6.5 s what had taken 4.1 to 4.6. The time is now the lowest of a moving mean,
and the cap is doubled for chunks that only wait for a commit.

## What bounds a machine
With ten tables on five machines, the rate stopped at 239 MB/s with half of the cores idle. One or two shards waited 2 to 4 s for
their commits while the others waited under 1 s. `ss` showed why: the replica fetchers' connections between a few pairs of brokers had data queued in
17 to 20 of 20 samples, with retransmissions and a round trip of 25 to 30 ms, against 2 ms when idle. Those pairs' tunnels were full. The mean over all pairs was
52 MB/s, and plain TCP gave a pair 45 to 140. Kafka gives a leader's partitions the same few followers, so some pairs carry far more than the mean.

CUBIC in place of BBR gave 222 MB/s, and more fetchers nothing. Small machines have the same network as large ones, so the later runs used 4 cores.

## Connections that outlive a partition
After an 8 s partition from Kafka healed, the node took shards at once, and they stalled for 6 to 7 s,
in 20 of 27 cases. A thread dump showed each waiting on the shared admin client, and `ss` showed its
socket in TCP's fifth back-off. A proxy that stalls and then delivers cannot show this. Look-ups now have
a client of their own that asks again after 1.5 s. In six cases since, lag after healing stayed under 1.3 s.

A broker's machine that dies sends no reset, unlike a killed broker. Lag reached 46 s, in steps of 15 s,
our request timeout. `Link` now drops a connection to a broker that Kafka no longer lists. That did not cure
it: 31 and 46 s before, 31 and 47 s after, for the two pipelines. A broker's log shows one of its own requests to the
dead one failing only after 30 s. Where the last 15 s go is not known; the consumers keep the long timeout.

## The throttle's cost
At 60,000 writes/s the store's primary used 6.4 of its 8 cores, and the copy read only from replicas.
Still the throttle took readers away again and again, down to one of 57: 155 MB/s, against 586 at 15,000 writes/s.
Logging its signs showed a mark's median commit wandering between 3 and 28 ms, and the writers at work between 3 and 90,
while the copy was reading almost nothing. The throttle compared them with the lowest values that it had seen.

| change | effect, on 21 machines |
|---|---|
| Compare with the highest recent value without a copy. Test lasting strain by leaving one reader, and give all back if that is no better. | About 750 MB/s, where the same machines gave 872 with no writes. Bursts of writers still cut the readers to a third at times. |
| Also count the fewest writers of each second, not the median, since group commits make them come in bursts. | Not timed there. On 58 machines the readers mostly stayed between 200 and all 290, and the copy ran at 2.06 GB/s. |

The 58 machines were not timed without writes. For each machine they gave 83% of the curve's best point.

## The stand-in as the limit
- A load on another machine reached only 25,000 to 57,000 writes/s, since its 100 writers each wait for a round trip. It runs on the primary.
- 4,000 small tables took 90 s under load, and readers spent 60% of their time opening snapshots. A replica
  fetched the log and applied it by turns, was busy 96% of the time, and so always had a backlog to make a read wait for. It now asks for
  the next piece first. In the next run, which also gave replicas machines of their own, those tables took 14 s.
- After ten minutes the primary took only 45,000 to 55,000 writes/s. It recovered over the four minutes after the copy had ended and its replicas were
  stopped. Why was not traced, so the copy may have had a part in it.

## The curve
Before these changes, on 4-core machines that also ran the replicas, 3, 8 and 16 gave 68, 161 and 338 MB/s, from a colder start. The
[later curve](scale-runs.md#copy-rate-against-machines) is of 009f8db, its lanes of eb53ba3 (42 lanes: just before it), and the long run of dd50fc0.
The four smaller clusters ran at the same time, on different machines. In the largest, five times a node was taken for dead and came back.

Why each of 68 machines gave 78% of what each of 12 did was not traced. Its rate was still rising when it was stopped.

## An earlier soak
On one busy machine, three nodes with 512 MB heaps took 5,000 writes/s for half an hour, with a copy in the first 19 minutes. Their live heap stayed between 29 and 44 MB,
and their resident memory between 586 and 873. The long run on 58 machines sampled its live heap only from the 17th minute.

## Not done
- Five crossings of the network for each source byte could be fewer. Staging with zstd, or a
  relay that sends a change only to its own lane, were not tried.
- The copy from PostgreSQL, as `json`, or to brokers' disks at the full rate, was not timed on separate machines.
- Shards that change hands in mid-copy lagged by up to 9 s. They replay and then merge what was staged meanwhile.
- The checker's own connection to PostgreSQL does not notice a power loss there, and had to be cut by hand.
