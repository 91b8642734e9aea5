# Pacing a copy by the wait that it causes

## The problem
`bench copy-beside-topics` copies 20 million rows beside 4,000 topics and 60,000 writes/s. On 0.7.0 it did not end in 295 s, and `status` showed 12,000 rows/s.
On 80 machines the readers were parked 85% of the time, and 97% while one broker was short of CPU.

Timers in a run of a quarter of that size, on 8 cores, showed why. A commit took 0.85 to 1 s with hardly a row in it, so a chunk waited 1.4 to 1.9 s with nothing queued.
The limit put at most 1 to 1.2 s down to the way and allowed 1 s more. So it grew by a tenth in a round there, and on 32 cores, where commits are slower, it fell to its least and rested.

## The design
A shard's planner still limits the chunks between their read and their commit in every lane. That limit stops the copy by itself when anything stalls. What changed is how it is steered.

1. **The way is measured.** It is five times the steps of a commit that follow its records, which the shard's own backlog does not lengthen. A chunk's wait was 4 to 6 times those steps with nothing queued.
2. **What a cut does not relieve is way too.** A slow journal, or a slow shard of a wide table, shows in no commit of the planner's shard. Once the allowance has fallen by three tenths, the two waits give a line, and its value at no chunks is the way.
3. **The aim is the way plus `added_lag_ms`, and at most 3.4 s** by default. Other shards' queues look like way, so only a ceiling keeps them from building on each other.
4. **The allowance moves to n times the aim over the wait,** where n is what was on its way beside that chunk. A wait grows at most in proportion to n, so that step cannot overshoot. A spike costs only its proportion, and an outage at most three quarters.
5. **It doubles in each round while a whole `added_lag_ms` is unused,** however long the way.
6. **Below one chunk it is a share of the time,** down to an eighth. That replaces the separate rule for rests.
7. **A sender counts an encoded batch at its compressed size.** At half of its room the planner begins no reads. The other half is for chunks that have been begun and for live changes, so the merger seldom has to wait.

Nothing here changes what is emitted. The invariants are that the allowance never reaches zero, that no rest passes 16 s, and that a sender's count returns to zero.

The rules for a shard that copies alone, and for the number of partitions, are gone. [long-way.md](long-way.md) has their history.
