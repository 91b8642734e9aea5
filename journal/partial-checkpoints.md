# Checkpoints with only the lanes that changed

## The problem
A merger saved all its lanes every two seconds, and with every chunk. So the start of 30,000 tables wrote 290 MB of checkpoints, and 3,000 idle ones wrote 100 KB a second.

## Design
A partial state has the lanes that differ from the last whole one, and that one's hash. It has a key of its own in the checkpoint topic, and the topic is trimmed only up to the last whole state.
Whoever reads the topic joins the two, so nothing else knows of partial states. Lanes are compared as saved values: a flag that each change had to set could be forgotten.

A whole state follows once half of the lanes differ, a lane has gone, the partial states have cost as much as a whole one, or 300 commits have passed. A state under 32 KiB is always whole.

| option | verdict |
|---|---|
| Each state holds the changes since the one before | The least bytes, but a successor needs an unbroken chain, also across a torn commit. |
| The changes go into each commit's place | No new record, but a place is written up to 50 times a second. |
| **Each holds all changes since the last whole state** | Chosen. The latest record of each key is still all that counts. |

## Figures
In one run, 30,000 tables of ten rows wrote 51 MB of checkpoints in a start of 104 s, 0.5 MB in 20 idle seconds, and 39 MB in the repair after a gap.
The 290 MB above are of 0.7.0 on a busy machine, in a start of 229 s, so only part of that gain is this change's. It was not timed by itself.

## What it costs
- A successor reads up to 300 commits, and not two seconds of them.
- If Kafka loses the checkpoints under a running merger, its partial states join nothing until its next whole one. A takeover in that time stops the shard, as for any lost checkpoints. That window was two seconds, and is now up to a minute.
- The next upgrade must join a partial state before it converts the whole one.

## Not done
Full reports in `progress` still have every lane, every two seconds.
