# Lag during the copy, and the machines' idle time

## The questions for many machines

On one machine all brokers share their cores and have no network between them, so these need more.

1. **On 12 brokers and 9 nodes, the copy of 49 GB makes 155 MB/s with the machines over half idle, and lag passes 5 s. What does each wait for?**
   That is the smallest cluster on which the fault has been seen.
2. **What do more shards, more partitions, more readers and a lower aim each give there,** in rate and in the worst lag?
3. **What does the result give for 400 GB on 80 machines,** is it exact, and what does it cost the writers against a run of theirs alone? That is run once.
