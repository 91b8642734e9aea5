# 4,000 tables of 104 columns

## The problem
They exhausted two nodes of 256 MB. With heaps of 1 GB, and only 2,400 of the tables live, class
histograms showed 187 and 145 MB. Nearly all of it was objects for each column: its description with two
strings of its own, a name and an encoder in each of two codecs, and a fingerprint field in the merger and
again in the coordinator. Each checkpoint also named every column in JSON, and was copied twice as it was sealed.

## Options
- **Store a table's columns as bytes, and decode them on use.** The least memory, but every user of a
  shape would pay for it. Not built.
- **Save shapes apart from the checkpoint.** That would also save the CPU of writing them every two
  seconds, but needs a second record that trimming must spare. Not built.
- **Make each copy small (chosen).** Names and types are interned. A codec keeps its names in one array,
  and a fingerprint its fields. Checkpoints are compressed while they are written. The coordinator keeps
  at most three batches of shapes while Kafka makes topics.

## Result
The changes were measured only together, in one run, with no two columns sharing a name. All tables went
live on two nodes of 256 MB. After a write to each table the histograms showed 97 and 113 MB. One node was
then killed, and the other carried all of them in 127 MB. `WideTablesIT` repeats that.

0.3.0 is at the edge of this heap. In three runs it once passed the steps before the kill, once was too slow, and once ran out of heap
on both nodes before the kill. The kill was added so that the test does not depend on that edge.
