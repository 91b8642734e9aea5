# The first assignment

## The problem, and how we knew

On [32 machines](where-the-time-goes.md), the first coordinator gave all shards to its own node, and spread them a second later. So each shard was taken over two or three times.
On one machine it does not show: in five trials, the three nodes came within 0.1 s, and the first assignment had them all.

By the code, a node claims the first term after 0.4 s, and then assigns among the nodes whose beats it has read. It only begins to read those in the same 0.4 s. Each later node takes its share once it is warm, also from those that have just got theirs.

## The rule

A coordinator that inherits no shards publishes a cluster state with none. It gives them out once it has heard no new node for 0.6 s, or after 3 s. Until then all nodes beat five times a second, so that none is missed.

- The coordinator sets the source up meanwhile. The relay has a node, but does not start, and so may still leave the coordinator's.
- Cold nodes get full shares, as no shard is yet there to be held up.
- A single node's own beat is heard during its election, so it waits about 0.2 s more. That is in `MembershipTest`'s model, and was not timed on a real node.

| option | verdict |
|---|---|
| Publish nothing until the nodes have come | The others would claim the next term, and the set-up would wait too. |
| Wait until the source is set up | A source that is down would keep the shards from a journal that has work for them. |
| A setting for the number of nodes | Nobody should have to know it. |

## What it gains

In `MembershipTest`, eight nodes arrive over 2.3 s. Shards or the relay moved in all 20 seeds before, and move in none now. **The seconds that it saves on many machines were not measured.** The trial on one machine gains nothing.

The new timing dealt the simulator's seeds anew. One of them then found an older fault, a negative count after a lost history, which was fixed first.
