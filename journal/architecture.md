# The architecture

## The problem
Any node may die, freeze or be cut off at any moment, and a resend must have the same bytes.
Fencing every actor would need a consensus service, and would make a false suspicion dangerous.

## The choice
Output is a pure function of the journal and the staged chunks. Only mergers are fenced, by Kafka
transactions. Relays, readers and coordinators may all run twice. The decisions below follow from
that. They were made by reasoning and tested in the simulator; the ones settled by measurement have
files of their own.

### The relay keeps no state
- *A transactional relay* would give a journal with no repeats, but puts a second Kafka commit on
  every change's path.
- *A saved position in Kafka* needs its own write before each confirmation, and leaves a stretch in
  which a restored source goes unnoticed.
- *Chosen:* each batch carries the stretch of log it stands for, and the relay's confirmed position.
  A merger that is offered a batch beyond its cursor can tell a hole (wait) from lost log (gap) by
  itself. Log expiry, a dropped slot and a lost stretch of journal are then one case. A restored
  source is found by looking for each shard's last transaction again.

### One way back from trouble
A gap, a change of shape, a stale read and `resnapshot` all freeze the table as pending, and the
coordinator starts it as it starts a new table. There is no separate repair protocol to get wrong.

### Checkpoints are rare, commits are frequent
At 60,000 writes/s over 4,000 tables, saving each touched table in each commit would write about as
many checkpoint entries as output records. A commit saves only a place in the journal. The state is
saved every two seconds, and a successor replays the difference with its output muted, then checks
that it arrived at the same count of records. Windows are never saved: they are read again.

### Chunks are sorted by hash
The reader has to find identical rows anyway. Sorting by hash does that, and gives the rest for
free: a tie of any size is cut at hash boundaries, a window is merged in one pass under a fixed
budget, and repair and `verify` are the same sort with negative counts. The price is that rows
within a chunk do not arrive in key order.

### Tables stay in their shard
Under the `shared` layout a table is always in one partition, and an open transaction hides all that
follows it in a partition, so a partition must have one writer. Tables are therefore placed once, by
size and writes, and balance moves whole shards between nodes. What that costs a giant's neighbours
is in [giant-shards.md](giant-shards.md).

### A partition is a table
Each leaf partition has its own topic. Attaching or detaching one then changes no table's rows, and
needs no copy.
