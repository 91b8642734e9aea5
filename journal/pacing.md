# Pacing a copy by the wait that it causes

## The problem
`bench copy-beside-topics` copies 20 million rows beside 4,000 topics and 60,000 writes/s. On 0.7.0 it did not end in 295 s, and `status` showed 12,000 rows/s.
On 80 machines the readers were parked 85% of the time, and 97% while one broker was short of CPU.

Timers in a run of a quarter of that size, on 8 cores, showed why. A commit took 0.85 to 1 s with hardly a row in it, so a chunk waited 1.4 to 1.9 s with nothing queued.
The limit put at most 1 to 1.2 s down to the way and allowed 1 s more. So it grew by a tenth in a round there, and on 32 cores, where commits are slower, it fell to its least and rested.

## The design
A shard's planner still limits the chunks between their read and their commit in every lane. That limit stops the copy by itself when anything stalls. What changed is how it is steered.

1. **The way is measured.** It is five times the steps of a commit that follow its records, which the shard's own backlog does not lengthen. A chunk's wait was 4 to 6 times those steps with nothing queued.
2. **What a cut does not relieve is way too.** A slow journal, or a slow shard of a wide table, shows in no commit of the planner's shard. If the allowance falls by three tenths and the wait by less than one, the two waits give a line, and its value at no chunks is the way.
3. **The aim is the way plus `added_lag_ms`, and at most 3.4 s** by default. Other shards' queues look like way, so only a ceiling keeps them from building on each other.
4. **The allowance moves to n times the aim over the wait,** where n is what was on its way beside that chunk. A wait grows at most in proportion to n, so that step cannot overshoot. A spike costs only its proportion, and an outage at most three quarters.
5. **Well below the aim it grows faster,** as on a long way that ratio is small. It doubles at most, and never takes a step that could bring the wait above four thirds of the aim. [A round of seconds](#the-start-and-the-end) may take a larger one.
6. **Below one chunk it is a share of the time,** down to 512 KB in a round. That replaces the separate rule for rests.
7. **A sender counts an encoded batch at its compressed size.** At half of its room the planner begins no reads. The other half is for chunks that have been begun and for live changes, so the merger seldom has to wait.
8. **A survey and an empty read do not count** once they have finished. They filled a table's first round, which takes 3 s beside 4,000 topics.

Nothing here changes what is emitted. The invariants are that the allowance never reaches zero, that no rest passes 16 s, and that a sender's count returns to zero.

The rules for a shard that copies alone, and for the number of partitions, are gone. [long-way.md](long-way.md) has their history.

## Shards of their own for giants
With 16 shards or more, a table that holds two shards' share of the bytes gets that share to itself. The other tables keep an eighth, and at least four. Five giants in 64 shards get 11 each.
Their changes then do not wait behind a giant's rows, a giant's commit writes to few brokers, and its chunk is staged in 11 parts. A giant still goes at the pace of the slowest broker that holds one of its lanes.

It is not done with 8 shards. On three brokers, a shard with 4 partitions took 0.84 to 1.0 s for a commit, and its neighbours with about 140 took 0.78 to 1.03 s. Every write waits for a follower's fetch, which visits all partitions.
So there it would halve the shards of both sides and shorten no commit. **Its gain on many machines was not measured by itself.**

## What was tried
| option | result |
|---|---|
| A fixed aim of 3.4 s | Not built. It needs no estimate of the way, but a copy would then add 3 s of lag where it now adds 1. |
| Take the way from the least recent wait | Not built. A standing queue raises that too. |
| All shards stop at one moment and measure the way | Not built. It is exact, and would allow any way. It needs messages between all planners, and costs seconds each time. |
| Count a chunk only until it is stored, in wide tables too | Not needed. The allowance grows to cover the commit, and only the commit shows the slowest shard. The cap on it rose from 6 to 12 chunks for each reader. |
| Grow by the room under the **worst** recent wait (the first version) | Waits scatter by a second, so the worst was always near the aim. Beside 4,000 topics the rate took 25 s to rise, and on 22 machines 140 s. In a model, the allowance had 19 chunks after 12 rounds, and now has over 64. |
| Grow fourfold in a round | It helps only where rounds are short anyway. |
| Cut from the chunks that were on their way when the late one was read | Later chunks share its commit. One wait just over the aim took the allowance from 21 to 11. The cut is now from halfway between those and the most since. |
| Infer the way after every cut, however much it relieved | In the model, a Kafka that slowed to a quarter was taken for a longer way, and the wait stayed at 1 s for an aim of 0.35. |
| Rest down to an eighth of the time, whatever the chunks' size | A simulated repair with chunks of a kilobyte did not end in time. Its waits were not for bytes. |
| [Spread the reads over the round](pacing-spread-reads.patch) | A shard's turns carried 1 to 16 MB by turns, and evening them out should have lowered the worst lag. The runs below showed no gain. |
| Batches of 2.6 MB before compression, so that a follower's fetch carries those of many partitions | Slower beside a slow broker, below. Writes still went in rounds then. |

## Figures
### Beside a slow broker, on 8 shared cores
This is `copy-slow-broker rows=10000000 partitions=16`, one run each, before writes stopped going in rounds. Rates are thousands of rows/s in the last 21 to 27 s before the end. Only the first and third runs were checked, and were exact; a time limit ended the others' checks.

| | rate | worst lag of the samples, s |
|---|---|---|
| The old limit | 185 | 2.4 |
| The first version | 270 | 2.9 |
| With the reads spread | 295 | 3.9 |
| With smaller batches too | 215 | 4.5 |
| With the reads spread, and no slow broker (`copy-distant`) | 345 | 3.4 |

### The first version beside 4,000 topics, on 32 idle cores
Three runs each, in turns. A limit of 150 s ended them all before their checks. The lag is the oldest shard's report, sampled every 5 s; it was 1.9 to 3.1 s before the copy began.

| | best 22 s, thousands of rows/s | worst lag, s |
|---|---|---|
| The first version | 285, 395, 420 | 3.3, 3.8, 4.3 |
| With the reads spread | 445, 335, 295 | 4.0, 3.4, 3.7 |

### The whole change beside 4,000 topics, on 32 idle cores
This is `bench copy-beside-topics`, three runs each, in turns. The old build is 620227fa with the new scenarios, and was stopped after 110 s, of which about 35 were the copy.
The new one is de9f10fa, with 16 shards from the rule that gives thousands of topics more of them. It has every other change of that day too, so **these runs do not show what the pacing gains by itself.** The table above comes closest to that.

| | old | new |
|---|---|---|
| Thousands of rows/s | 38, 35, 31 | 367, about 350, 531 |
| Best 16 s | | 505, 590, 670 |
| Changes' p99, s | | 4.0, not printed, 3.7 |
| The latest change, s | | 5.4, not printed, 4.8 |
| p99 of `lag-per-table brokers=3 stock=on`, s | 2.5, 3.8, 3.2 | 1.4, 1.5, 2.0 |

All finished runs were exact. A time limit ended the second while it deleted its files, so its rate is from its log, and its host withheld some CPU.

**The target of 500,000 rows/s with no change later than 5 s was met in one run of three.** Two things stood in the way:

- The first quarter of the rows took 15 to 17 s, and each of the next two 7 to 10. The allowance can only double in a round of 2 to 3 s.
- The two slower runs stood nearly still for 10 s with over nine tenths copied. That was not traced. In the first, the writers also fell 4 s behind their rate, which points at the source.

The old build's lag was 2 to 3 s, which is over its aim of 2.2. At its rate the copy would have taken about ten minutes.

The 8 cores above gave 85% beside a slow broker, but they also held the run without it back. [On 32 cores it is far less.](slow-brokers.md)

## The start and the end
A trace of the planner's allowance, its tasks and their waits showed the causes of both.

**The end.** A wide table's chunks shrank from 16 MB to 4 over its last 256 MB, so that its readers would finish together. The allowance counts chunks, so the bytes in a round fell to a quarter, and that part took several rounds of 3 s.
The rule is deleted. It could save a part of one read, and a survey cuts a table into 16 regions or more anyway. The traced end took 7 s. It does not explain all of the stalls of 10 s, as the checked runs below show.

**The start.** A round took 3 s with nothing queued, and the allowance needs 40 to 60 chunks from a first 4. Three times a commit's last steps, and at most three quarters of a wait, now count as fixed.
The allowance may grow by the factor that takes the rest of the wait to the aim, up to twofold for each second of the wait and fourfold in all. Where commits are quick and waits long, Kafka is full, and that factor is small.
Unlike the other steps, this one has no bound by proof. The evidence is a model of 1 to 16 shards that start together, with 2,655 mixes of Kafka's speed and the way.

| growth | in the model: to fill a way of 2 s | worst wait | mixes over 5 s | `copy-beside-topics`: to 32 chunks | last 290 MB | whole | worst wait |
|---|---|---|---|---|---|---|---|
| Doubling, with the old end | 17 s | 4.4 s | 0 | 16 s | 7 s | 54 s | 4.5 s |
| **To the aim (chosen)** | 15 s | 4.4 s | 0 | 8 s | 4 s | 38 s | 4.0 s |
| To four thirds of the aim | 11 s | 6.6 s | 12 | 6 s | 3 s | 34 s | 5.1 s |

The runs are one each on 32 cores, unchecked, and timed to 2 s. Each change's own gain is in its column. The first run's commits were also a third slower throughout, so its whole time overstates what they gain together.
Allowing fourfold in short rounds too made the model overshoot a small `added_lag_ms`, for no gain.

Two pairs of checked runs followed, in turns, and all were exact. There was no time for a third.

| | 9ae76826 | with both changes |
|---|---|---|
| Thousands of rows/s | 311, 506 | 516, 516 |
| The first quarter, s | 18.8, 15.1 | 12.3, 13.4 |
| The last quarter, s | 20.1, 9.4 | 7.7, 8.1 |
| Changes' p99, s | 3.8, 3.5 | 3.8, 3.7 |
| The latest change, s | 5.9, 4.6 | 6.1, 4.8 |

**The rate met its target in both runs, and the latest change in one.** Against the old build's good run the gain is 2%, which is no gain that two pairs can show. The first and last quarters are quicker, and the middle was slower than in that run.

**The stall came back in the old build's first run, and is not fully traced.** It copied 600,000 rows in 10 s, the writers averaged only 54,300 a second, and the store used 246 s of CPU against about 165 in the others, in a run two thirds longer.
Smaller chunks cannot slow the writers, so the source probably has a part in it. None of the four runs with the changes stalled, but they also ended before that point in time.

## What is left
- **Where changes take over 3.4 s without the copy, it still crawls.** A shard cannot tell that from the other shards' queue, so the lag comes first.
- **Many shards beside a very slow Kafka still pass 5 s.** In a model of 64 shards and 32 MB/s, the first chunks wait 9.5 s, and later ones up to 6.8. A resting shard hears of the queue too seldom.
  Staggering the first chunks would pass the marked test and leave that, so it was not done. It takes one allowance for the whole cluster.
- A merger still stops if its sender fills up with chunks that planners on other nodes have begun.

## Tests that changed
`InFlightLimitTest` now runs a model with a clock and a queue. Three of its demands are looser than they were, and each is a price of this design.

| test | before | now | why |
|---|---|---|---|
| Eight shards that share a slow broker | The wait settles under 2.5 s | Under 4.5 s, and 5 s as each joins | The aim's ceiling rose from 2.2 to 3.4 s. **So where Kafka's bandwidth binds many shards, lag is over a second higher, for no more rows.** |
| A round of waits of 5 s | 128 chunks fall to 1 | To 32 | An outage must not cost a whole new ramp. A Kafka that stays that slow takes more rounds to answer. |
| A shard that starts behind a queue adds nothing | At 3 s | At 3.5 s | At 3 s it must now grow, which is the bug that was closed. |

The tests of the two rules that were removed went with them. `LagShareTest` has a table that is a tenth ahead where it had four tenths, as the share now falls with the fourth power.
