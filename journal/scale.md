# Running on separate machines

[Sizing](../docs/sizing.md) and [Faults](../docs/faults.md#separate-machines) have the figures. This is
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

The allowance is 0.6 s, which was run only in the copy under load. The curve in the sizing guide was
taken with 1.2 s, and its figures for one and two lanes with none. Why eight lanes overshot to 6 s is not known.

## Connections that outlive a partition
After an 8 s partition from Kafka healed, the node took shards at once, and they stalled for 6 to 7 s,
in 20 of 27 cases. A thread dump showed each waiting on the shared admin client, and `ss` showed its
socket in TCP's fifth back-off. A proxy that stalls and then delivers cannot show this. Look-ups now have
a client of their own that asks again after 1.5 s. In six cases since, lag after healing stayed under 1.3 s.

A broker's machine that dies sends no reset, unlike a killed broker. Lag reached 46 s, in steps of 15 s,
our request timeout. `kafka.Link` now drops a connection to a broker that Kafka no longer lists. That did not cure
it: 31 and 46 s before, 31 and 47 s after, for the two pipelines. A broker's log shows one of its own requests to the
dead one failing only after 30 s. Where the last 15 s go is not known; the consumers keep the long timeout.

## The throttle's cost
At 60,000 writes/s the store's primary used 6.4 of its 8 cores, and the copy read only from replicas.
Still the throttle took readers away again and again, down to one of 57, as the primary's commit times
wandered: 155 MB/s, against 586 at 15,000 writes/s. The throttle cannot tell that the copy is not the cause, unless
the strain is steady. Nothing was changed: it errs toward the source's writers. Small tables also go first, so the
giants hardly moved in the first minute.

## A wrong guess
The first six machines carried 160 to 190 MB/s each way, against 220 to 330 for plain TCP, so the network looked
like the limit. Later machines gave 320 to 470 for plain TCP and copied no faster. What bounds one machine's rate
is still open.

## Not done
- 2.1 GB/s and a terabyte. At most 25 machines could be had at once, for a quarter of an hour.
- Five crossings of the network for each source byte could be fewer. Staging with zstd, or a
  relay that sends a change only to its own lane, were not tried.
- The copy from PostgreSQL, or as `json`, was not timed on separate machines.
- The checker's own connection to PostgreSQL does not notice a power loss there, and had to be cut by hand.
