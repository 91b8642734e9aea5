# What a commit's six writes can be cut to

## The problem, and how we knew

A shard's sender takes six steps in turn, and each waits for a replicated write: the join, the records, the offsets, the request to commit, the markers and the completion.
On 80 machines, samples had the senders 46% of the time in the records and 27% in the markers, against 4% each in the join and the request. Those two steps touch nearly every broker, and wait for the slowest.
On 32 cores, `bench lag-per-table brokers=3 stock=on` had a p99 of 2.6 to 4.2 s, and the target is 2 s.

`StepTimes` now logs the steps. Kafka's source was read at its trunk after 4.4.

## What was changed

| change | what it removes |
|---|---|
| **Each leader gets its next request when it has answered** (`Calls`, `Appends`) | Writes went in rounds over all leaders. A turn took the sum of each round's slowest, and small tables' batches did not leave until the giants' had been uploaded. Now it takes as long as its slowest leader. |
| **The same for the journal** (`JournalWrites`) | Every shard's changes waited twice for the slowest of all the journal's leaders. |
| **Looks at a commit come every twelfth of a step** | The pause was a quarter of the wait and up to 50 ms more, both for the markers and for the completion. A first version looked in each millisecond at first, which is dozens of requests for a slow step. |
| **Small batches are encoded during the join** | They were encoded after it, one by one. |
| **A merger stops gathering when a long turn is in its last step** | Up to 250 ms of changes missed the next turn, and waited for a whole commit more. |

No rule of the protocol changed. A partition still has one batch in one request at a time, and after an error all requests end before any is repeated.
While the journal has such an error, it takes no new batches, as before. Otherwise one leaderless partition would never use up its patience.

`SlowLeaderIT` freezes one leader's follower, and demands that another leader's 30 batches are stored meanwhile. Both of its tests fail with rounds.

**On one machine these five gained no lag that could be seen.** With 8 shards the p99 was 2.96 s on a quiet host, which is within 0.7.0's range. They were not timed one by one.
The first two are for brokers of unequal speed. On many machines they ran only together with other changes.

## What does bind the lag: partitions in one commit

These are from `bench lag-per-table brokers=3 stock=on` on 32 quiet cores, one run each, and all exact. Steps are means in ms, over 5 s at full load.

| shards | partitions in a commit | join | records | offsets | request | markers | completion | median, s | p99, s | brokers' cores |
|---|---|---|---|---|---|---|---|---|---|---|
| 8 | 548 | 156 | 281 | 165 | 140 | 271 | 181 | 1.78 | 2.96 | 8.7 |
| 16 | 250 | 99 | 132 | 89 | 83 | 141 | 92 | 1.02 | 1.69 | 10.8 |
| 24 | | | | | | | | 0.86 | 1.33 | 11.1 |
| 32 | 128 | 76 | 101 | 71 | 73 | 331 | 72 | 1.01 | 1.60 | 12.1 |
| 8, with plain batches | | | | | | | | 0.31 | 0.70 | 10.6 |

My guess had been that shards make no difference, as the same partitions get a batch and a marker either way. The run with 24 was only there to fill a slot.
But even the small writes were twice as quick with 16, though all partitions were touched twice as often. The source shows two costs that can explain it:

- `DelayedProduce.tryComplete` walks all partitions of a request whenever one of them advances. That is the square of a commit's partitions on a broker, for the records and again for the markers.
- `DelayedFetch.tryComplete` walks all of a waiting consumer's partitions on each append and advance. More commits end that wait sooner.

Both run inside followers' fetches, and a follower has one fetch under way to each leader, so they delay every write. In one profile with 8 shards, on a busy host, they were 3% and 12% of the brokers' CPU.
That is less than the gain, so the explanation is incomplete. With 32 shards the markers took longest, probably as a coordinator has one request under way to each broker.

**So a new pipeline gets a shard for every 100 topics on each broker** (`Sizing.shardsForTopics`), and giants get no shards of their own at the expense of those.
The rule rests on three brokers alone. That it goes by brokers is inferred from the source. A lone broker has no followers, was not measured, and keeps 8.

Three runs of each build then took turns at default settings. The later one also has the other changes to the copy since 620227fa. All were exact.

| | p99, s | brokers' CPU, s | node's CPU, s |
|---|---|---|---|
| 620227fa, which chose 8 shards | 2.49, 3.84, 3.17 | about 120 | about 25 |
| de9f10fa with this rule, which chose 16 | 1.40, 1.47, 1.96 | about 160 | about 37 |

**The target of 2 s is met, with four consumers.** There is no sound run with many: the only one is among the spoilt runs below. The aim of making 4,000 topics cheaper for the brokers is **missed**, as they now cost more.

The cost is two to three cores of the brokers and 0.7 of the node, as the quicker commits are also more. Spacing the commits would give that back, and the lag with it.
A run with gaps of 1.5 s beside a copy was cut off by my own time limit, as were those with 8 and 32 shards, so that trade was not measured.

An earlier set of runs is of no use for comparing: the machine waited 170 to 540 s for its host in each. Their p99s were 3.4 s before the changes, and 3.6 and 4.6 s after them. With 40 consumers it was 3.9 s, and with four fetchers 3.5 s, and in those two the source fell short of its rate.

## Without transactions

[plain-batches-again.patch](plain-batches-again.patch) sends the tables' records as the journal's are sent, and commits only the bookkeeping. It is an experiment, and wrong after any fault.
Its p99 of 0.7 s is the floor for this load. Transactions can meet 2 s, so [one way of delivery](one-delivery.md) stays.

## Steps that stay

| idea | why not |
|---|---|
| Join during the last commit | The coordinator answers `CONCURRENT_TRANSACTIONS` until it has completed. |
| Join under the spare id meanwhile | Its abort could land where `CommitScan` expects the commit's marker, and a successor's two fences would no longer come in the order of the owner's use. It hides the join and the completion, which were about a tenth of the time on 80 machines. |
| Send the offsets beside the records | A stored manifest proves that all its records are replicated. With a [late marker](torn-commits.md#a-late-marker) and a death, a table would fail where it now heals. |
| Ask to commit beside the offsets | The marker could overtake them. |
| Skip the wait for markers | The completion comes after them anyway, and Kafka [can lose them](lost-markers.md). |
| Write the markers directly | It takes `ALTER` on the cluster, and a late copy would end the next transaction. |
| Join the last commit's partitions ahead, and take the turn after that | Each that then gets no record costs a marker and a look at its end. It saves one small write of lag, and none of the cycle. |
| Leave out the empty intent after a commit | It runs beside the completion, and [a death would pass for a tear](bugs/plain-death-passed-for-a-tear.md). |

These were judged from the source and the timings, and none was built. **So the six stay six.**

## A wrong guess about wasted bytes

A leader cuts a follower's fetch at 1 MB, in the middle of a batch, and the follower fetches that batch again. With batches of 0.75 MB that could have been a third more replication.
Counters in the delay proxy, with a stock follower's window of 126 KB over 10 ms, showed 2.05 bytes to followers for each byte to a leader, in both of two runs. So the batches' size was left alone.

In the later of those runs, a shard's records flowed for a third of its cycle, and the six links carried 7 of a possible 12.6 MB/s each. That was on six cores of a busy machine.
**The links are not kept full.** The other five steps queue behind other shards' batches, and only a second transaction in flight could fill that time.

## A takeover

After a node's death on 22 machines, its shard's first commit came 4 s later. By the code, that is about 20 replicated writes in a row: two fences with an abort, the claim's commit, the commit of the checked offsets, and the first turn.
The fences must come in order, and the checkpoints can be believed only after the claim. It was not timed step by step, or changed.
